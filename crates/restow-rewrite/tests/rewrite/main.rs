//! Plans, executes, verifies and commits reorganizations of a container in memory.

mod container;
mod cuts;
mod indexes;
mod layouts;
mod splits;
mod verification;
