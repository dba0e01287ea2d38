//! Decides whether a token, a `welcome` or a saved state is of the user to whom a client's calls belong.
//!
//! With `--login-file`, the cluster's subject is a prefix and the token's `sub`, and only a `welcome` tells that prefix.

use std::sync::Arc;

use curlew_types::Epoch;

use crate::saved_state::Identity;
use crate::token::{TokenClaims, read_claims};

/// Each `accept` method returns `false` for another user.
#[derive(Default)]
pub(crate) struct ClientSubject {
    /// The option `subject`, or else the first token's `sub`. An anonymous client has `Some(None)`.
    name: Option<Option<Arc<str>>>,
    has_option: bool,
    /// The `iss` of the tokens whose `sub` is `name`.
    issuer: Option<Arc<str>>,
    /// The subject of every `welcome`.
    cluster_subject: Option<Arc<str>>,
    /// The claims of the last accepted token.
    claims: Option<TokenClaims>,
    /// Whether the saved state has an owner that this client has not proved to be. The proof is an option that equals
    /// the cluster's subject, a first token of the saved issuer, or a `welcome`.
    is_unverified: bool,
}

impl ClientSubject {
    pub(crate) fn from_option(subject: Option<Arc<str>>) -> Self {
        Self { has_option: subject.is_some(), name: subject.map(Some), ..Self::default() }
    }

    pub(crate) fn is_known(&self) -> bool {
        self.name.is_some()
    }

    pub(crate) fn is_unverified(&self) -> bool {
        self.is_unverified
    }

    pub(crate) fn has_token(&self) -> bool {
        self.claims.is_some()
    }

    pub(crate) fn get_token_issuer(&self) -> Option<&Arc<str>> {
        self.claims.as_ref().map(|claims| &claims.iss)
    }

    /// Returns the token's issuer, while a state of release 0.4.0 has none to compare it with.
    pub(crate) fn get_unproven_issuer(&self) -> Option<&Arc<str>> {
        self.get_token_issuer().filter(|_| self.is_unverified && self.issuer.is_none())
    }

    /// Returns whether the token has another issuer than the saved state, and no node has accepted it yet.
    pub(crate) fn has_other_issuer(&self) -> bool {
        self.is_unverified && self.has_token() && self.issuer.is_some()
    }

    pub(crate) fn create_identity(&self, epoch: Epoch) -> Identity {
        let (issuer, cluster_subject) = (self.issuer.clone(), self.cluster_subject.clone());
        Identity { subject: self.name.clone().flatten(), epoch, issuer, cluster_subject }
    }

    /// Must precede the first token.
    pub(crate) fn accept_identity(&mut self, identity: &Identity) -> bool {
        self.issuer = identity.issuer.clone();
        // An earlier library saved no `cluster_subject`, and accepted only a `welcome` with `subject`.
        let welcomed_subject = identity.subject.clone().filter(|_| identity.epoch != Epoch::default());
        self.cluster_subject = identity.cluster_subject.clone().or(welcomed_subject);
        self.is_unverified = self.cluster_subject.is_some() && self.cluster_subject != identity.subject;
        self.accept_name(identity.subject.clone())
    }

    /// A token without a `sub` is accepted, since nodes refuse it.
    pub(crate) fn accept_token(&mut self, token: &str) -> bool {
        let Some(claims) = read_claims(token) else { return true };
        // While `is_unverified`, the requests so far belong to the user of a token that no node has accepted.
        let is_other_user = |earlier: &TokenClaims| {
            earlier.sub != claims.sub || (self.is_unverified && earlier.iss != claims.iss)
        };
        if self.claims.as_ref().is_some_and(is_other_user) {
            return false;
        }
        let is_accepted = if self.accept_name(Some(claims.sub.clone())) {
            // Only the cluster's own tokens have no issuer, and their subjects have no prefix.
            if self
                .cluster_subject
                .as_ref()
                .is_none_or(|subject| claims.iss.is_empty() && *subject == claims.sub)
            {
                self.issuer.get_or_insert_with(|| claims.iss.clone());
            }
            let is_same_issuer = self.issuer.as_ref() == Some(&claims.iss);
            if self.claims.is_none() {
                self.is_unverified = !is_same_issuer;
            }
            // Two issuers may share their subjects, which only a comparison of two `welcome` frames shows.
            is_same_issuer || self.cluster_subject.is_some()
        } else {
            self.has_option && self.get_name().is_some_and(|name| name.ends_with(&*claims.sub))
        };
        if is_accepted {
            self.claims = Some(claims);
        }
        is_accepted
    }

    pub(crate) fn accept_welcome(&mut self, subject: Option<Arc<str>>) -> bool {
        let claims = self.claims.as_ref().filter(|claims| self.get_name() == Some(&*claims.sub));
        let issuer = claims.map(|claims| claims.iss.clone());
        let has_prefix =
            claims.zip(subject.as_ref()).is_some_and(|(claims, subject)| subject.ends_with(&*claims.sub));
        let is_accepted = (has_prefix || self.accept_name(subject.clone()))
            && (self.cluster_subject.is_none() || self.cluster_subject == subject);
        if is_accepted {
            (self.cluster_subject, self.issuer, self.is_unverified) = (subject, issuer, false);
        }
        is_accepted
    }

    pub(crate) fn accept_name(&mut self, name: Option<Arc<str>>) -> bool {
        *self.name.get_or_insert_with(|| name.clone()) == name
    }

    fn get_name(&self) -> Option<&str> {
        self.name.as_ref()?.as_deref()
    }
}
