//! Tests on clusters of real processes. They share one binary, because each binary links DataFusion.

#[allow(dead_code)]
mod support;
