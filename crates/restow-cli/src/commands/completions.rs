//! `restow completions`: prints a shell's completion script.

use clap::CommandFactory;
use clap_complete::Shell;
use restow_types::Result;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    shell: Shell,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::Arguments::command(), "restow", &mut script);
    print_line(String::from_utf8_lossy(&script))
}
