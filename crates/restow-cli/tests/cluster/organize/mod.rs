//! Self-organization: `restow organize`, background clients and the learned layout.

mod background;
mod command;
mod fixture;
