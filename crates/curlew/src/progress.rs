//! Progress bars on standard error. They are hidden unless it is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

fn create_bar(label: &'static str, total: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid").progress_chars("=> ");
    let bar =
        ProgressBar::new(total).with_style(style).with_message(label).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(200));
    bar
}

pub fn create_byte_bar(label: &'static str, total_bytes: u64) -> ProgressBar {
    create_bar(label, total_bytes, "{msg} [{wide_bar}] {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left")
}

pub fn create_row_bar(label: &'static str, row_count: u64) -> ProgressBar {
    create_bar(label, row_count, "{msg} [{wide_bar}] {human_pos}/{human_len} rows, {eta} left")
}

/// Shows a step whose size is unknown.
pub fn create_spinner(label: &'static str) -> ProgressBar {
    create_bar(label, 0, "{spinner} {msg}, {elapsed}")
}
