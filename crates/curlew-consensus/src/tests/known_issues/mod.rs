//! Open bugs. Each test asserts the right behaviour, and is expected to fail at its last assertion.

mod catch_up;
mod readiness;
mod recovery;
