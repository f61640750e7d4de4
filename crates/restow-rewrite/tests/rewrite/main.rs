//! Plans, executes, verifies and commits reorganizations of a container in memory.

mod container;
mod indexes;
mod kd_tree;
mod large_inputs;
mod layouts;
mod purges;
mod splits;
mod verification;
