//! Gives a long statement a stack that holds any recursion over its syntax tree.
//!
//! Cloning, comparing and hashing a tree recurse once per level, in derived code that checks no depth. The parser
//! limits a tree to about 8,192 levels, so this stack is enough whichever of them runs before a query's shape is checked.

use std::future::poll_fn;
use std::pin::pin;

use crate::query::QueryContext;

/// The tree of such a statement has at most 256 levels, which fit the 2 MiB of an ordinary thread.
const MAX_SHORT_STATEMENT_BYTES: usize = 512;
/// 32 KiB per level. Only the pages that a statement touches become resident.
const STACK_BYTES: usize = 256 << 20;

pub(crate) fn call_with_stack<T>(statement: &str, function: impl FnOnce() -> T) -> T {
    if statement.len() <= MAX_SHORT_STATEMENT_BYTES {
        return function();
    }
    call_with_large_stack(function)
}

pub(crate) fn call_with_large_stack<T>(function: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(STACK_BYTES / 2, STACK_BYTES, function)
}

pub(crate) async fn poll_with_stack<T>(statement: &str, operation: impl Future<Output = T>) -> T {
    let mut operation = pin!(operation);
    poll_fn(|context| call_with_stack(statement, || operation.as_mut().poll(context))).await
}

/// Like [`poll_with_stack`]. Views make the tree deeper than the text shows.
pub(crate) async fn poll_statement<T>(
    statement: &str,
    query: &QueryContext,
    operation: impl Future<Output = T>,
) -> T {
    let mut operation = pin!(operation);
    poll_fn(|context| {
        let poll = || operation.as_mut().poll(context);
        if query.views.lock().is_empty() {
            call_with_stack(statement, poll)
        } else {
            call_with_large_stack(poll)
        }
    })
    .await
}
