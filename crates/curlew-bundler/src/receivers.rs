//! Passes a module's namespace as `this` to the functions that read it. rolldown links `module.run()` as `run()`.
//!
//! Only those calls keep their namespace, because its object makes every export of a package reachable. A probing build
//! shows which they are.

use std::collections::{BTreeSet, HashSet};

use oxc::allocator::{Allocator, ReplaceWith};
use oxc::ast::AstKind;
use oxc::ast::ast::{CallExpression, Expression, MemberExpression, Program, TaggedTemplateExpression};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::parser::Parser;
use oxc::semantic::SemanticBuilder;
use oxc::span::{GetSpan, SPAN, SourceType};

use crate::pruning::NAME_HELPER;

/// What a build does to calls of members.
#[derive(Clone, Debug, Default)]
pub(crate) enum ReceiverPass {
    #[default]
    Unchanged,
    /// Each callee `object.name` becomes `("name", object.name)`. The output is not run.
    Probe,
    /// The calls of members with these names keep their object.
    Keep(BTreeSet<String>),
}

/// The uses of the functions of a linked bundle that read `this`.
#[derive(Default)]
pub(crate) struct ReceiverUses {
    /// Whether one is called without an object.
    pub has_plain_call: bool,
    /// After [`ReceiverPass::Probe`], the member names under which one is called through a namespace.
    pub member_names: BTreeSet<String>,
}

/// Returns how the bundle `code` calls its functions that read `this`.
pub(crate) fn find_receiver_uses(code: &str) -> ReceiverUses {
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, code, SourceType::mjs()).parse();
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(&parsed.program).semantic;
    let (nodes, mut symbol_ids, mut uses) = (semantic.nodes(), HashSet::new(), ReceiverUses::default());
    for node in nodes.iter().filter(|node| matches!(node.kind(), AstKind::ThisExpression(_))) {
        let mut ancestors = (nodes.ancestor_kinds(node.id()))
            .skip_while(|kind| !matches!(kind, AstKind::Function(_) | AstKind::ClassBody(_)));
        let Some(AstKind::Function(function)) = ancestors.next() else { continue };
        symbol_ids.extend(function.id.as_ref().map(|id| id.symbol_id()));
        let is_wrapper = |kind: &AstKind<'_>| match kind {
            AstKind::CallExpression(call) => call.callee.is_specific_id(NAME_HELPER),
            kind => matches!(kind, AstKind::ParenthesizedExpression(_)),
        };
        if let Some(AstKind::VariableDeclarator(variable)) = ancestors.find(|kind| !is_wrapper(kind)) {
            symbol_ids.extend(variable.id.get_binding_identifier().map(|id| id.symbol_id()));
        }
    }
    for reference in symbol_ids.into_iter().flat_map(|id| semantic.scoping().get_resolved_references(id)) {
        let span = nodes.kind(reference.node_id()).span();
        match nodes.parent_kind(reference.node_id()) {
            AstKind::CallExpression(call) => uses.has_plain_call |= call.span.start == span.start,
            AstKind::TaggedTemplateExpression(_) => uses.has_plain_call = true,
            AstKind::SequenceExpression(sequence) => match &sequence.expressions[..] {
                [Expression::StringLiteral(name), _] => {
                    uses.member_names.insert(name.value.to_string());
                }
                _ => uses.has_plain_call = true,
            },
            _ => {}
        }
    }
    uses
}

impl ReceiverPass {
    pub fn rewrite_program<'a>(&self, allocator: &'a Allocator, program: &mut Program<'a>) {
        if !matches!(self, Self::Unchanged) {
            CalleeRewriter { pass: self, builder: AstBuilder::new(allocator) }.visit_program(program);
        }
    }
}

struct CalleeRewriter<'a, 'p> {
    pass: &'p ReceiverPass,
    builder: AstBuilder<'a>,
}

/// Returns whether `expression` has the form of a namespace, such as `a` or `a.b`.
fn is_name_chain(expression: &Expression<'_>) -> bool {
    match expression.as_member_expression() {
        Some(member) => !member.optional() && is_name_chain(member.object()),
        None => matches!(expression, Expression::Identifier(_)),
    }
}

impl<'a> CalleeRewriter<'a, '_> {
    fn rewrite_callee(&self, callee: &mut Expression<'a>) {
        let (builder, callee) = (&self.builder, callee.get_inner_expression_mut());
        let Some(member) = callee.as_member_expression_mut().filter(|member| is_name_chain(member.object()))
        else {
            return;
        };
        let Some(name) = member.static_property_name() else { return };
        let object = match member {
            MemberExpression::StaticMemberExpression(member) => &mut member.object,
            MemberExpression::ComputedMemberExpression(member) => &mut member.object,
            MemberExpression::PrivateFieldExpression(_) => return,
        };
        match self.pass {
            // rolldown does not look into parentheses.
            ReceiverPass::Keep(names) if names.contains(name) => {
                object.replace_with(|object| Expression::new_parenthesized_expression(SPAN, object, builder))
            }
            ReceiverPass::Probe => callee.replace_with(|callee| {
                let name = Expression::new_string_literal(SPAN, name, None, builder);
                Expression::new_sequence_expression(SPAN, [name, callee], builder)
            }),
            _ => {}
        }
    }
}

impl<'a> VisitMut<'a> for CalleeRewriter<'a, '_> {
    fn visit_call_expression(&mut self, call: &mut CallExpression<'a>) {
        walk_mut::walk_call_expression(self, call);
        self.rewrite_callee(&mut call.callee);
    }

    fn visit_tagged_template_expression(&mut self, template: &mut TaggedTemplateExpression<'a>) {
        walk_mut::walk_tagged_template_expression(self, template);
        self.rewrite_callee(&mut template.tag);
    }
}
