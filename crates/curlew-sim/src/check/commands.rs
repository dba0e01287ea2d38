//! The operator's admin commands, and the effects that only a command may have. A refused command explains none.

use std::time::Duration;

use curlew_protocol::admin::AdminRequest;

pub(crate) type CommandIndex = usize;

pub(super) struct Command {
    pub request: AdminRequest,
    /// When its response arrived.
    ended_at: Option<Duration>,
    is_refused: bool,
    pub has_succeeded: bool,
}

impl Command {
    /// Returns whether it had no response before `time`.
    pub fn was_running_since(&self, time: Duration) -> bool {
        self.ended_at.is_none_or(|ended_at| ended_at >= time)
    }
}

#[derive(Default)]
pub(super) struct CommandLog {
    commands: Vec<Command>,
    /// The description of each effect, and the commands that can have caused it.
    effects: Vec<(String, Vec<CommandIndex>)>,
}

impl CommandLog {
    pub fn add_command(&mut self, request: AdminRequest) -> CommandIndex {
        self.commands.push(Command { request, ended_at: None, is_refused: false, has_succeeded: false });
        self.commands.len() - 1
    }

    /// Notes the response to the command `index`, and returns its request.
    pub fn end_command(
        &mut self,
        index: CommandIndex,
        now: Duration,
        is_refused: bool,
        has_succeeded: bool,
    ) -> &AdminRequest {
        let command = &mut self.commands[index];
        (command.ended_at, command.is_refused, command.has_succeeded) =
            (Some(now), is_refused, has_succeeded);
        self.check_effects();
        &self.commands[index].request
    }

    /// Checks, now and at each later refusal, that a command that satisfies `is_cause` explains `effect`.
    pub fn require_cause(&mut self, effect: String, is_cause: impl Fn(&Command) -> bool) {
        let causes = (0..self.commands.len()).filter(|&index| is_cause(&self.commands[index]));
        self.effects.push((effect, causes.collect()));
        self.check_effects();
    }

    fn check_effects(&self) {
        for (effect, causes) in &self.effects {
            let has_cause = causes.iter().any(|&index| !self.commands[index].is_refused);
            assert!(has_cause, "{effect}, although no accepted command allows that");
        }
    }
}
