//! Open bugs. Each test asserts the right behaviour, and is expected to fail at its last assertion.

mod readiness;
mod recovery;
