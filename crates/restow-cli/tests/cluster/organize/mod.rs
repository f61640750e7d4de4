//! Self-organization: `restow organize`, background clients and the learned layout.

mod background;
mod benchmark;
mod command;
mod fixture;
mod many_containers;
