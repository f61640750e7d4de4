//! PostgreSQL's catalog and session functions, as templates.

use datafusion::sql::sqlparser::ast::{Expr, Value};
use restow_types::{Error, Result};

use super::syntax::get_text;
use super::{POSTGRES_TYPES, PostgresSession, SCHEMA_NAME, SERVER_VERSION};
use crate::expansion::templates::{ExpansionBudget, create_text};

/// Takes a name that may be quoted or have the schema.
pub(super) const FIND_TABLE_OID: &str = r#"(SELECT min("(class)".oid) FROM "(tables)" AS "(class)"
    WHERE lower("(class)".name) = lower(btrim(regexp_replace($1, '^"?public"?\.', ''), '"')))"#;
pub(super) const FIND_TABLE_NAME: &str =
    r#"(SELECT min("(class)".name) FROM "(tables)" AS "(class)" WHERE "(class)".oid = $1)"#;
pub(super) const FIND_TYPE_OID: &str = r#"(SELECT min("(type)".oid) FROM "(types)" AS "(type)" WHERE lower($1) IN ("(type)".name, "(type)".sql_name))"#;

/// The objects that they describe do not exist here.
const NULL_FUNCTIONS: [&str; 14] = [
    "col_description",
    "obj_description",
    "pg_get_constraintdef",
    "pg_get_expr",
    "pg_get_indexdef",
    "pg_get_partkeydef",
    "pg_get_serial_sequence",
    "pg_get_viewdef",
    "pg_relation_size",
    "pg_size_pretty",
    "pg_table_size",
    "pg_tablespace_location",
    "pg_total_relation_size",
    "shobj_description",
];

/// Returns `None` if `name`, which is in lowercase, is not such a function.
pub(super) fn translate_call(
    name: &str,
    arguments: &[Expr],
    session: &PostgresSession,
    budget: &mut ExpansionBudget,
) -> Result<Option<Expr>> {
    let create_constant = |text: &str| Ok(Some(create_text(Some(text))));
    let template = match (name, arguments) {
        ("version", []) => {
            return create_constant(&format!(
                "PostgreSQL {SERVER_VERSION} (Restow {})",
                env!("CARGO_PKG_VERSION")
            ));
        }
        ("current_user" | "session_user" | "current_role" | "user", []) | ("pg_get_userbyid", [_]) => {
            return create_constant(&session.user);
        }
        ("current_database" | "current_catalog", []) => return create_constant(&session.database),
        ("current_schema", []) => return create_constant(SCHEMA_NAME),
        ("pg_client_encoding", []) | ("pg_encoding_to_char", [_]) => return create_constant("UTF8"),
        ("pg_backend_pid", []) => {
            return Ok(Some(Expr::value(Value::Number(session.process_id.to_string(), false))));
        }
        ("current_setting", [name, rest @ ..]) if let Some(name) = get_text(name) => {
            let value = session.settings.get(&name.to_ascii_lowercase());
            if value.is_none() && rest.is_empty() {
                return Err(Error::invalid_input(format!("unrecognized configuration parameter {name:?}")));
            }
            return Ok(Some(create_text(value.map(String::as_str))));
        }
        ("current_schemas", [_]) => {
            "CASE WHEN $1 THEN ARRAY['pg_catalog', 'public'] ELSE ARRAY['public'] END"
        }
        ("localtimestamp", []) => "CAST(now() AS TIMESTAMP(6))",
        ("statement_timestamp" | "transaction_timestamp", []) => "now()",
        ("pg_is_in_recovery", []) | ("pg_relation_is_publishable" | "pg_is_other_temp_schema", [_]) => {
            "false"
        }
        ("pg_my_temp_schema", []) => "0",
        (
            "pg_collation_is_visible"
            | "pg_function_is_visible"
            | "pg_table_is_visible"
            | "pg_type_is_visible",
            [_],
        ) => "true",
        // The catalogs list only what the token can read.
        (
            "has_any_column_privilege"
            | "has_column_privilege"
            | "has_database_privilege"
            | "has_schema_privilege"
            | "has_table_privilege",
            [_, .., privilege],
        ) if let Some(privilege) = get_text(privilege) => {
            let is_read = |name: &str| {
                ["SELECT", "USAGE", "CONNECT"].iter().any(|it| name.trim().eq_ignore_ascii_case(it))
            };
            if privilege.split(',').any(is_read) { "true" } else { "NULL::BOOLEAN" }
        }
        ("array_lower", [_, _]) => "CASE WHEN array_length($1, $2) > 0 THEN 1 END",
        ("array_upper", [_, _]) => "CAST(nullif(array_length($1, $2), 0) AS BIGINT)",
        ("quote_ident", [_]) => {
            r#"CASE WHEN $1 ~ '^[a-z_][a-z0-9_]*$' THEN $1 ELSE '"' || replace($1, '"', '""') || '"' END"#
        }
        ("to_regclass", [_]) => FIND_TABLE_OID,
        ("to_regtype", [_]) => FIND_TYPE_OID,
        ("format_type", [_, _]) => &create_type_name_template(),
        _ if NULL_FUNCTIONS.contains(&name) => "NULL::TEXT",
        _ => return Ok(None),
    };
    budget.instantiate_expression(template, arguments).map(Some)
}

/// Takes the id of a type and its modifier.
pub(super) fn create_type_name_template() -> String {
    let names = POSTGRES_TYPES.iter().map(|entry| {
        format!(
            "WHEN {} THEN '{name}' WHEN {} THEN '{name}[]' ",
            entry.oid,
            entry.array_oid,
            name = entry.sql_name
        )
    });
    format!(
        "CASE WHEN ($1) = 1700 AND ($2) >= 4 THEN concat('numeric(', (($2) - 4) / 65536, ',', (($2) - 4) % 65536, ')')
            WHEN ($1) = 1114 AND ($2) >= 0 THEN concat('timestamp(', $2, ') without time zone')
            WHEN ($1) = 1184 AND ($2) >= 0 THEN concat('timestamp(', $2, ') with time zone')
            ELSE CASE $1 {} END END",
        String::from_iter(names)
    )
}
