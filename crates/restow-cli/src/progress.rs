//! Progress bars, which are drawn on stderr only if it is a terminal, and only once the work has taken a while.

use std::borrow::Cow;
use std::io::IsTerminal;
use std::ops::Deref;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};

use crate::terminal::escape_controls;

const DELAY: Duration = Duration::from_millis(500);
const TICK_INTERVAL: Duration = Duration::from_millis(200);

/// Dropping it clears the bar.
pub struct Progress(ProgressBar);

impl Progress {
    /// Shows how many of `length` units are done.
    pub fn start_bar(message: impl Into<Cow<'static, str>>, unit: &str, length: Option<u64>) -> Self {
        Self::start_display(message.into(), &format_bar_template(unit, length.is_some()), length)
    }

    /// Turns the count of [`Self::start_bar`] into a bar, or corrects its length.
    pub fn set_length(bar: &ProgressBar, unit: &str, length: u64) {
        bar.set_length(length);
        bar.set_style(create_style(&format_bar_template(unit, true)));
    }

    /// Shows only the elapsed time.
    pub fn start_spinner(message: impl Into<Cow<'static, str>>) -> Self {
        Self::start_display(message.into(), "{spinner} {msg}, {elapsed}", None)
    }

    fn start_display(message: Cow<'static, str>, template: &str, length: Option<u64>) -> Self {
        let bar = ProgressBar::with_draw_target(length, ProgressDrawTarget::hidden())
            .with_style(create_style(template))
            .with_message(escape_controls(&message).into_owned());
        if std::io::stderr().is_terminal() {
            let weak_bar = bar.downgrade();
            std::thread::spawn(move || {
                std::thread::sleep(DELAY);
                if let Some(bar) = weak_bar.upgrade().filter(|bar| !bar.is_finished()) {
                    bar.set_draw_target(ProgressDrawTarget::stderr());
                    bar.enable_steady_tick(TICK_INTERVAL);
                }
            });
        }
        Self(bar)
    }
}

fn format_bar_template(unit: &str, has_length: bool) -> String {
    match has_length {
        true => format!("{{msg}} {{wide_bar}} {{human_pos}}/{{human_len}} {unit}, {{eta}} left"),
        false => format!("{{spinner}} {{msg}} {{human_pos}} {unit}, {{elapsed}}"),
    }
}

fn create_style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the template is valid")
}

impl Deref for Progress {
    type Target = ProgressBar;

    fn deref(&self) -> &ProgressBar {
        &self.0
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.0.finish_and_clear();
    }
}
