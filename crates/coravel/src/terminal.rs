//! Terminal output. Text from the cluster never reaches the terminal as a control sequence.

use bytesize::ByteSize;
use coravel_protocol::status::RepairProgress;
use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

const BAR_WIDTH: usize = 30;

/// Prints `text` and a newline. Unlike `println!`, returns an error if the pipe is closed.
pub fn print_line(text: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{}", escape_controls(&text.to_string()))
}

/// Prints `text` and a newline to standard error.
pub fn print_diagnostic(text: impl Display) {
    // There is nowhere to report a failure to write to standard error.
    let _ = writeln!(io::stderr(), "{}", escape_controls(&text.to_string()));
}

/// Escapes every control character but the newline, in a form that is also valid in JSON strings.
fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && character != '\n' {
            escaped.push_str(&format!("\\u{:04x}", u32::from(character)))
        } else {
            escaped.push(character)
        }
    }
    escaped
}

pub fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

pub fn format_seconds(seconds: u64) -> String {
    humantime::format_duration(Duration::from_secs(seconds)).to_string()
}

/// Measures repair progress against the largest backlog since the backlog was last empty.
#[derive(Default)]
pub struct ProgressBar {
    peak_pending_bytes: u64,
}

impl ProgressBar {
    pub fn format_progress(&mut self, repair: &RepairProgress) -> String {
        let pending_bytes = repair.pending_bytes;
        self.peak_pending_bytes = match pending_bytes {
            0 => 0,
            _ => self.peak_pending_bytes.max(pending_bytes),
        };
        let fraction = 1.0 - pending_bytes as f64 / self.peak_pending_bytes.max(1) as f64;
        let filled = "#".repeat((fraction * BAR_WIDTH as f64) as usize);
        let estimate = match (pending_bytes, repair.bytes_per_second) {
            (0, _) => "0s".to_owned(),
            (_, 0) => "unknown".to_owned(),
            (_, rate) => {
                let remaining = Duration::from_secs(pending_bytes.div_ceil(rate));
                humantime::format_duration(remaining).to_string()
            }
        };
        format!(
            "[{filled:-<BAR_WIDTH$}] {:3}%  {} pending, {}/s, ETA {estimate}",
            (fraction * 100.0) as u32,
            format_bytes(pending_bytes),
            format_bytes(repair.bytes_per_second),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_escaped() {
        let escaped = escape_controls("é\u{1b}[2J\u{9b}\r\n");
        assert_eq!(escaped, "é\\u001b[2J\\u009b\\u000d\n");
    }

    #[test]
    fn progress_follows_the_backlog() {
        let mut bar = ProgressBar::default();
        let mut format_progress = |pending_bytes, bytes_per_second| {
            bar.format_progress(&RepairProgress {
                pending_bytes,
                bytes_per_second,
                ..RepairProgress::default()
            })
        };
        assert!(format_progress(4000, 0).ends_with("  0%  4.0 kB pending, 0 B/s, ETA unknown"));
        assert!(format_progress(1000, 10).ends_with(" 75%  1.0 kB pending, 10 B/s, ETA 1m 40s"));
        assert!(format_progress(0, 0).contains("#] 100%"));
    }
}
