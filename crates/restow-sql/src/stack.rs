//! Gives a long statement a stack that holds any recursion over its syntax tree.
//!
//! Cloning, comparing and hashing a tree recurse once per level, in derived code that checks no depth. The parser
//! limits a tree to about 8,192 levels, so this stack is enough whichever of them runs before a query's shape is checked.

use std::future::poll_fn;
use std::pin::{Pin, pin};

use crate::query::QueryContext;

/// This many levels fit the 2 MiB of an ordinary thread. A larger stack is mapped anew for each poll.
const MAX_SHALLOW_DEPTH: usize = 256;
/// Each level of a tree takes at least this much text, and at least one token.
const MIN_BYTES_PER_LEVEL: usize = 2;
/// 32 KiB per level. Only the pages that a statement touches become resident.
const STACK_BYTES: usize = 256 << 20;

/// Returns a bound on the depth of the tree of `text`, which has at most `token_count` tokens.
pub(crate) fn get_max_depth(text: &str, token_count: usize) -> usize {
    text.len().div_ceil(MIN_BYTES_PER_LEVEL).min(token_count)
}

pub(crate) fn call_with_stack<T>(statement: &str, function: impl FnOnce() -> T) -> T {
    call_with_depth(get_max_depth(statement, usize::MAX), function)
}

fn call_with_depth<T>(max_depth: usize, function: impl FnOnce() -> T) -> T {
    if max_depth <= MAX_SHALLOW_DEPTH {
        return function();
    }
    call_with_large_stack(function)
}

pub(crate) fn call_with_large_stack<T>(function: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(STACK_BYTES / 2, STACK_BYTES, function)
}

pub(crate) async fn poll_with_stack<T>(statement: &str, operation: impl Future<Output = T>) -> T {
    poll_with_depth(get_max_depth(statement, usize::MAX), pin!(operation)).await
}

pub(crate) fn poll_with_depth<F: Future>(
    max_depth: usize,
    mut operation: Pin<&mut F>,
) -> impl Future<Output = F::Output> {
    poll_fn(move |context| call_with_depth(max_depth, || operation.as_mut().poll(context)))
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
