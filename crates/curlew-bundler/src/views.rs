//! Finds out whether an application can publish a view in place of a row.

use oxc::allocator::Allocator;
use oxc::ast::ast::{Argument, CallExpression, Expression, IdentifierReference};
use oxc::ast_visit::{Visit, walk};
use oxc::parser::Parser;
use oxc::span::SourceType;

use crate::Bundle;

/// The index of `view` among the parameters of `publishTo`.
const VIEW_INDEX: usize = 2;

impl Bundle {
    /// Returns `false` only if every use of `publishTo` is a direct call without a view.
    pub fn may_publish_views(&self) -> bool {
        let allocator = Allocator::default();
        let parsed = Parser::new(&allocator, &self.code, SourceType::cjs()).parse();
        let mut finder = ViewFinder { may_pass_view: parsed.panicked };
        finder.visit_program(&parsed.program);
        finder.may_pass_view
    }
}

struct ViewFinder {
    may_pass_view: bool,
}

/// Bundling replaces an imported name with the declared one, and adds a suffix such as `$1` on a conflict.
fn is_publish_to(identifier: &IdentifierReference<'_>) -> bool {
    identifier.name.as_str().split('$').next() == Some("publishTo")
}

impl<'a> Visit<'a> for ViewFinder {
    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        let has_no_view =
            call.arguments.len() <= VIEW_INDEX && !call.arguments.iter().any(Argument::is_spread);
        match &call.callee {
            Expression::Identifier(callee) if is_publish_to(callee) && has_no_view => {
                self.visit_arguments(&call.arguments);
            }
            _ => walk::walk_call_expression(self, call),
        }
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        self.may_pass_view |= is_publish_to(identifier);
    }
}
