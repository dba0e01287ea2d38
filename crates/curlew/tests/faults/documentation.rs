//! Checks the manual.
