//! An endpoint's route, and the choice of the endpoint for a request.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Name;
use super::deploy_error::{Validation, require};
use crate::http::InboundRequest;
use crate::limits::MAX_IDENTIFIER_BYTES;

const METHODS: [&str; 5] = ["GET", "POST", "PUT", "PATCH", "DELETE"];
/// Starts a segment that matches any segment but the empty one.
const PARAMETER_PREFIX: char = ':';

/// The requests that an endpoint serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// Their method.
    pub method: Name,
    /// The pattern of their path, such as `/orders/:merchant`.
    pub path: Name,
}

impl Endpoint {
    /// Returns the one of `endpoints` that serves `request`, with its export name. Of two that match, the one with the
    /// first literal segment in place of a parameter wins.
    pub fn find_match<'a>(
        endpoints: impl Iterator<Item = (&'a Name, &'a Self)>,
        request: &InboundRequest,
    ) -> Option<(&'a Name, &'a Self)> {
        endpoints.filter(|(_, endpoint)| endpoint.matches_request(request)).min_by_key(|(_, endpoint)| {
            Vec::from_iter(endpoint.list_literals().map(|literal| literal.is_none()))
        })
    }

    fn list_segments(&self) -> impl Iterator<Item = &str> {
        self.path.split('/').skip(1)
    }

    /// Returns the text of each segment, or `None` for a parameter.
    pub(super) fn list_literals(&self) -> impl Iterator<Item = Option<&str>> {
        self.list_segments().map(|segment| Some(segment).filter(|_| !segment.starts_with(PARAMETER_PREFIX)))
    }

    pub(super) fn validate_route(&self, name: &str) -> Validation {
        let Self { method, path } = self;
        require(METHODS.contains(&&**method), name, || {
            format!("method is {method:?}, expected one of {}", METHODS.join(", "))
        })?;
        let is_plain = !path.contains(['?', '#', '*', '%']) && path.len() <= MAX_IDENTIFIER_BYTES;
        require(path.starts_with('/') && is_plain, name, || {
            format!(
                "path must start with /, have at most {MAX_IDENTIFIER_BYTES} bytes, and hold no ?, #, * or %"
            )
        })?;
        let mut seen_names = BTreeSet::from([""]);
        self.list_segments().filter_map(|segment| segment.strip_prefix(PARAMETER_PREFIX)).try_for_each(
            |parameter| {
                require(seen_names.insert(parameter), name, || {
                    format!("the parameter name {parameter:?} in path is empty or used twice")
                })
            },
        )
    }

    pub(super) fn has_same_route(&self, other: &Self) -> bool {
        self.method == other.method && self.list_literals().eq(other.list_literals())
    }

    fn matches_request(&self, request: &InboundRequest) -> bool {
        let is_match = |(literal, segment): (Option<&str>, &String)| {
            literal.map_or(!segment.is_empty(), |literal| literal == segment)
        };
        *self.method == *request.method
            && self.list_segments().count() == request.segments.len()
            && self.list_literals().zip(&request.segments).all(is_match)
    }

    /// Returns the name and the value of each parameter, for a `request` that matches.
    pub fn read_parameters<'a>(&'a self, request: &'a InboundRequest) -> Vec<(&'a str, &'a str)> {
        let pairs = self.list_segments().zip(&request.segments);
        pairs
            .filter_map(|(pattern, value)| Some((pattern.strip_prefix(PARAMETER_PREFIX)?, &**value)))
            .collect()
    }
}
