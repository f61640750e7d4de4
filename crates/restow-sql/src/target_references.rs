//! Formats a statement without the name of the table that it writes, since ids move with a renamed table.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, ObjectName, ObjectNamePart, Query, Select, SelectItem, SelectItemQualifiedWildcardKind,
    Statement, TableFactor, Visit, VisitMut, Visitor, VisitorMut,
};

/// Returns two texts of `statement`: one without any reference to the table `target`, and one that omits only the
/// name after `INTO` or `TABLE`. It restores `statement` afterwards, which avoids a recursive copy of the syntax tree.
pub(crate) fn format_without_target(statement: &mut Statement, target: &str) -> [String; 2] {
    let mut finder = ShadowingFinder { target, has_cte: false, has_alias: false };
    _ = Visit::visit(&*statement, &mut finder);
    [!finder.has_cte, false].map(|includes_sources| {
        let includes_qualifiers = includes_sources && !finder.has_alias;
        let visit_references = |statement: &mut Statement, callback: &mut dyn FnMut(&mut Ident)| {
            let mut visitor =
                ReferenceVisitor { callback, includes_sources, includes_qualifiers, is_first_relation: true };
            _ = VisitMut::visit(statement, &mut visitor);
        };
        let mut removed_names = Vec::new();
        visit_references(statement, &mut |name| {
            let is_target = name.value.eq_ignore_ascii_case(target);
            removed_names.push(is_target.then(|| std::mem::replace(name, Ident::new(""))));
        });
        let text = statement.to_string();
        let mut removed_names = removed_names.into_iter();
        visit_references(statement, &mut |name| {
            if let Some(removed_name) = removed_names.next().flatten() {
                *name = removed_name;
            }
        });
        text
    })
}

/// Finds a CTE or a table alias with the name `target`, to which a reference can resolve instead of the table.
struct ShadowingFinder<'a> {
    target: &'a str,
    has_cte: bool,
    has_alias: bool,
}

impl Visitor for ShadowingFinder<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let mut ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.has_cte |= ctes.any(|cte| cte.alias.name.value.eq_ignore_ascii_case(self.target));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. }
        | TableFactor::Function { alias: Some(alias), .. }
        | TableFactor::UNNEST { alias: Some(alias), .. } = factor
        {
            self.has_alias |= alias.name.value.eq_ignore_ascii_case(self.target);
        }
        ControlFlow::Continue(())
    }
}

/// Passes table names to `callback`, in the same order at each visit. The first relation is the statement's target.
struct ReferenceVisitor<'a> {
    callback: &'a mut dyn FnMut(&mut Ident),
    includes_sources: bool,
    includes_qualifiers: bool,
    is_first_relation: bool,
}

impl ReferenceVisitor<'_> {
    fn visit_name(&mut self, name: &mut ObjectName) {
        if let [ObjectNamePart::Identifier(name)] = name.0.as_mut_slice() {
            (self.callback)(name);
        }
    }
}

impl VisitorMut for ReferenceVisitor<'_> {
    type Break = ();

    fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<()> {
        if std::mem::take(&mut self.is_first_relation) || self.includes_sources {
            self.visit_name(name);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            if self.includes_qualifiers
                && let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) =
                    item
            {
                self.visit_name(name);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if self.includes_qualifiers
            && let Expr::CompoundIdentifier(parts) = expr
            && let [qualifier, _] = parts.as_mut_slice()
        {
            (self.callback)(qualifier);
        }
        ControlFlow::Continue(())
    }
}
