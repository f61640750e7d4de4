//! Bounds the work of the parser, which backtracks: each level of `position(a, b)` parses its arguments twice.
//!
//! The parser consults its dialect at nearly every token, so the dialect counts the work, whatever syntax causes it.
//! Most of its methods cannot fail, and the parser discards some errors, so it stops the parser by unwinding.

use std::any::TypeId;
use std::cell::{Cell, OnceCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use datafusion::sql::sqlparser::ast::Expr;
use datafusion::sql::sqlparser::dialect::{Dialect, GenericDialect};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use restow_scheduler::read_thread_cpu_time;
use restow_types::{Error, Result};

const BASE_STEP_COUNT: usize = 1 << 20;
/// Without backtracking, a token takes under 50 steps.
const STEPS_PER_TOKEN: usize = 256;
/// A step can copy a long literal or skip much whitespace, so the count alone does not bound the time.
const MAX_CPU_TIME: Duration = Duration::from_secs(5);
const STEPS_PER_CLOCK_READ: usize = 4096;

/// Accepts the syntax of [`GenericDialect`], but does not read a comment that starts with `/*!` as SQL.
#[derive(Debug)]
struct BoundedDialect {
    max_step_count: usize,
    step_count: Cell<usize>,
    start_cpu_time: OnceCell<Duration>,
}

/// The payload of the unwinding.
struct LimitExceeded;

/// Calls `parse` with a dialect that allows the work of `token_count` tokens.
pub(crate) fn parse_within_limits<T>(token_count: usize, parse: impl FnOnce(&dyn Dialect) -> T) -> Result<T> {
    let dialect = BoundedDialect {
        max_step_count: BASE_STEP_COUNT + token_count * STEPS_PER_TOKEN,
        step_count: Cell::new(0),
        start_cpu_time: OnceCell::new(),
    };
    catch_unwind(AssertUnwindSafe(|| parse(&dialect))).map_err(|payload| {
        if !payload.is::<LimitExceeded>() {
            resume_unwind(payload);
        }
        Error::invalid_input(format!(
            "the statement is nested too deeply to parse within {} steps and {MAX_CPU_TIME:?}; move its inner \
             expressions to a WITH query",
            dialect.max_step_count
        ))
    })
}

impl BoundedDialect {
    fn count_step(&self) {
        let step_count = self.step_count.get() + 1;
        self.step_count.set(step_count);
        if !step_count.is_multiple_of(STEPS_PER_CLOCK_READ) {
            return;
        }
        let cpu_time = read_thread_cpu_time();
        let elapsed = cpu_time.saturating_sub(*self.start_cpu_time.get_or_init(|| cpu_time));
        if step_count > self.max_step_count || elapsed > MAX_CPU_TIME {
            // Unlike `panic!`, this prints nothing.
            resume_unwind(Box::new(LimitExceeded));
        }
    }
}

macro_rules! delegate_flags {
    ($($name:ident)*) => {$(
        fn $name(&self) -> bool {
            self.count_step();
            GenericDialect.$name()
        }
    )*};
}

impl Dialect for BoundedDialect {
    fn dialect(&self) -> TypeId {
        self.count_step();
        GenericDialect.dialect()
    }

    fn parse_prefix(&self, _: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.count_step();
        None
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        GenericDialect.is_delimited_identifier_start(character)
    }

    fn is_identifier_start(&self, character: char) -> bool {
        GenericDialect.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        GenericDialect.is_identifier_part(character)
    }

    // Every other flag that `GenericDialect` overrides. Compare the list with its source when the parser is upgraded.
    delegate_flags! {
        supports_unicode_string_literal supports_partition_by_after_order_by supports_array_join_syntax
        supports_group_by_expr supports_group_by_with_modifier
        supports_left_associative_joins_without_parens supports_connect_by supports_match_recognize
        supports_pipe_operator supports_start_transaction_modifier
        supports_window_function_null_treatment_arg supports_dictionary_syntax
        supports_window_clause_named_window_reference supports_parenthesized_set_variables
        supports_select_wildcard_except support_map_literal_syntax allow_extract_custom
        allow_extract_single_quotes supports_extract_comma_syntax supports_create_view_comment_syntax
        supports_parens_around_table_factor supports_values_as_table_factor
        supports_create_index_with_clause supports_explain_with_utility_options supports_exclude_constraint
        supports_limit_comma supports_update_order_by supports_from_first_select
        supports_projection_trailing_commas supports_asc_desc_in_column_definition supports_try_convert
        supports_bitwise_shift_operators supports_comment_on supports_load_extension
        supports_named_fn_args_with_assignment_operator supports_struct_literal supports_empty_projections
        supports_nested_comments supports_user_host_grantee
        supports_string_escape_constant supports_array_typedef_with_brackets supports_match_against
        supports_set_names supports_comma_separated_set_assignments supports_filter_during_aggregation
        supports_select_wildcard_exclude supports_data_type_signed_suffix supports_interval_options
        supports_quote_delimited_string supports_select_wildcard_replace supports_select_wildcard_ilike
        supports_select_wildcard_rename supports_optimize_table supports_install supports_detach
        supports_prewhere supports_with_fill supports_limit_by supports_interpolate supports_settings
        supports_select_format supports_comment_optimizer_hint supports_constraint_keyword_without_name
        supports_key_column_option supports_comma_separated_trim supports_cte_without_as
        supports_select_item_multi_column_alias supports_xml_expressions supports_aliased_function_args
    }
}
