//! Makes a call of a missing member of `Intl` throw an error that names it. QuickJS says only "not a function".
//!
//! The members stay undefined, because packages test for them before they use a fallback or install a polyfill.

use oxc::allocator::Allocator;
use oxc::ast::ast::{CallExpression, Expression, NewExpression, Program};
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::parser::Parser;
use oxc::semantic::{Scoping, SemanticBuilder};
use oxc::span::SourceType;

use crate::normalization::SpanSetter;

/// The standard functions of `Intl` other than `DateTimeFormat`.
const MISSING_MEMBERS: [&str; 11] = [
    "Collator",
    "DisplayNames",
    "DurationFormat",
    "ListFormat",
    "Locale",
    "NumberFormat",
    "PluralRules",
    "RelativeTimeFormat",
    "Segmenter",
    "getCanonicalLocales",
    "supportedValuesOf",
];

/// Replaces each callee `Intl.member` of `program` with `(Intl.member ? Intl : { member: thrower }).member`, so that
/// a polyfill keeps `Intl` as its receiver.
pub(crate) fn guard_intl_calls<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    if program.source_text.contains("Intl") {
        let scoping = SemanticBuilder::new().build(program).semantic.into_scoping();
        CalleeGuard { allocator, scoping }.visit_program(program);
    }
}

struct CalleeGuard<'a> {
    allocator: &'a Allocator,
    scoping: Scoping,
}

impl<'a> CalleeGuard<'a> {
    fn guard_callee(&self, callee: &mut Expression<'a>) {
        if let Expression::StaticMemberExpression(member) = callee
            && let Expression::Identifier(object) = &member.object
            && object.name == "Intl"
            && self.scoping.get_reference(object.reference_id()).symbol_id().is_none()
            && !member.optional
            && let name = member.property.name.as_str()
            && MISSING_MEMBERS.contains(&name)
        {
            let text = self.allocator.alloc_str(&format!(
                "Intl.{name} ? Intl : {{ {name}: function () {{ throw new TypeError('Intl.{name} is not available, because there is no locale data'); }} }}"
            ));
            let parser = Parser::new(self.allocator, text, SourceType::mjs());
            let mut receiver = parser.parse_expression().expect("the text is an expression");
            SpanSetter(object.span).visit_expression(&mut receiver);
            member.object = receiver;
        }
    }
}

impl<'a> VisitMut<'a> for CalleeGuard<'a> {
    fn visit_call_expression(&mut self, call: &mut CallExpression<'a>) {
        walk_mut::walk_call_expression(self, call);
        if !call.optional {
            self.guard_callee(&mut call.callee);
        }
    }

    fn visit_new_expression(&mut self, construction: &mut NewExpression<'a>) {
        walk_mut::walk_new_expression(self, construction);
        self.guard_callee(&mut construction.callee);
    }
}
