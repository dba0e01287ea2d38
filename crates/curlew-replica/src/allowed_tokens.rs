//! The identities that rooms' access functions have recently allowed on this node.
//!
//! A cursor names no token. With these, a resume can tell a member with a new token from a new member.

use std::collections::HashMap;
use std::sync::Arc;

use curlew_types::{Auth, Payload};
use parking_lot::Mutex;

/// The size at which the newer generation replaces the older one.
const MAX_GENERATION_BYTES: usize = 4 << 20;
/// The memory of an identity besides its texts and claims.
const TOKEN_OVERHEAD_BYTES: usize = 320;
const MAX_TOKENS_PER_SUBJECT: usize = 4;

/// Shared by a node's query workers.
#[derive(Clone, Default)]
pub(crate) struct AllowedTokens(Arc<Mutex<Generations>>);

/// A subject is in at most one map, with its newest identity last. Neither is iterated.
#[derive(Default)]
struct Generations {
    newer: HashMap<Arc<str>, Vec<Arc<Auth>>>,
    older: HashMap<Arc<str>, Vec<Arc<Auth>>>,
    newer_bytes: usize,
}

fn measure_tokens(tokens: &[Arc<Auth>]) -> usize {
    let measure_token = |auth: &Arc<Auth>| {
        let role_bytes: usize = auth.roles.iter().map(|role| size_of::<String>() + role.len()).sum();
        TOKEN_OVERHEAD_BYTES + auth.subject.as_deref().map_or(0, str::len) + role_bytes + auth.claims.0.len()
    };
    tokens.iter().map(measure_token).sum()
}

impl AllowedTokens {
    /// Makes `auth` the newest identity of its subject.
    pub fn insert_token(&self, auth: &Auth) {
        let Some(subject) = &auth.subject else { return };
        // The claims may be a slice of a whole link message.
        let auth = Arc::new(Auth { claims: Payload::copy_from_slice(&auth.claims.0), ..auth.clone() });
        let Generations { newer, older, newer_bytes } = &mut *self.0.lock();
        let tokens = newer.remove(subject).inspect(|tokens| *newer_bytes -= measure_tokens(tokens));
        let mut tokens = tokens.or_else(|| older.remove(subject)).unwrap_or_default();
        tokens.retain(|token| *token != auth);
        tokens.push(auth);
        tokens.drain(..tokens.len().saturating_sub(MAX_TOKENS_PER_SUBJECT));
        if *newer_bytes >= MAX_GENERATION_BYTES {
            (*older, *newer_bytes) = (std::mem::take(newer), 0);
        }
        *newer_bytes += measure_tokens(&tokens);
        newer.insert(Arc::clone(subject), tokens);
    }

    /// Returns the other identities of the subject of `auth`, newest first.
    pub fn list_other_tokens(&self, auth: &Auth) -> Vec<Arc<Auth>> {
        let Some(subject) = &auth.subject else { return Vec::new() };
        let Generations { newer, older, .. } = &*self.0.lock();
        let tokens = newer.get(subject).or_else(|| older.get(subject)).into_iter().flatten();
        tokens.rev().filter(|token| ***token != *auth).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_auth(subject: &str, role: usize) -> Auth {
        Auth { subject: Some(subject.into()), roles: vec![role.to_string()], ..Auth::ANONYMOUS }
    }

    #[test]
    fn the_oldest_tokens_of_a_subject_and_the_oldest_subjects_are_evicted() {
        let tokens = AllowedTokens::default();
        for role in [0, 1, 2, 3, 1, 4] {
            tokens.insert_token(&create_auth("ann", role));
        }
        let expected = [1, 3, 2].map(|role| Arc::new(create_auth("ann", role)));
        assert_eq!(tokens.list_other_tokens(&create_auth("ann", 4)), expected);
        let subject_count = 2 * MAX_GENERATION_BYTES / TOKEN_OVERHEAD_BYTES;
        for index in 0..subject_count {
            tokens.insert_token(&create_auth(&index.to_string(), 0));
            tokens.insert_token(&create_auth("bob", index));
        }
        let counts = ["ann", "bob", &(subject_count - 5_000).to_string()]
            .map(|subject| tokens.list_other_tokens(&create_auth(subject, usize::MAX)).len());
        assert_eq!(counts, [0, MAX_TOKENS_PER_SUBJECT, 1]);
    }
}
