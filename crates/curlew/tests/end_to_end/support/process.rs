//! Runs `curlew` commands in the foreground or the background.

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{Receiver, channel};

use rustix::process::{Pid, Signal, kill_process};

use super::{TIMEOUT, wait_until};

/// Returns the standard output of a command that must succeed.
#[track_caller]
pub fn run_successful(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

/// Returns the standard error of a command that must fail and print no result.
#[track_caller]
pub fn run_failing(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// A running command, which is killed on drop.
pub struct BackgroundCommand {
    child: Child,
    results: Receiver<String>,
    notices: Receiver<String>,
}

fn forward_lines(pipe: impl Read + Send + 'static) -> Receiver<String> {
    let (sender, receiver) = channel();
    let lines = BufReader::new(pipe).lines().map_while(Result::ok);
    std::thread::spawn(move || {
        lines.inspect(|line| eprintln!("> {line}")).try_for_each(|line| sender.send(line))
    });
    receiver
}

impl BackgroundCommand {
    pub fn spawn(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (results, notices) =
            (forward_lines(child.stdout.take().unwrap()), forward_lines(child.stderr.take().unwrap()));
        Self { child, results, notices }
    }

    /// Returns the next line of standard output.
    #[track_caller]
    pub fn read_result(&self) -> String {
        self.results.recv_timeout(TIMEOUT).expect("no line on standard output")
    }

    /// Skips lines of standard error until one contains `text`, and returns what follows `text`.
    #[track_caller]
    pub fn wait_for_notice(&self, text: &str) -> String {
        let mut lines = std::iter::from_fn(|| self.notices.recv_timeout(TIMEOUT).ok());
        let rest = lines.find_map(|line| Some(line.split_once(text)?.1.to_owned()));
        rest.unwrap_or_else(|| panic!("no {text:?} on standard error"))
    }

    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the command exits", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.send_signal(signal);
        self.wait_for_exit()
    }
}

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
