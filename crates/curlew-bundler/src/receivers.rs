//! Passes a module's namespace as `this` to the functions that may read it. rolldown links `module.run()` as `run()`.
//!
//! Only those calls keep their namespace. A probing build shows which they are.

use std::collections::{BTreeMap, HashSet};

use oxc::allocator::{Allocator, ReplaceWith};
use oxc::ast::AstKind;
use oxc::ast::ast::{
    CallExpression, Expression, ImportDeclarationSpecifier, MemberExpression, Program, Statement,
    TaggedTemplateExpression,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::parser::Parser;
use oxc::semantic::{AstNode, Semantic, SemanticBuilder, SymbolId};
use oxc::span::{GetSpan, SPAN, SourceType, Span};

use crate::pruning::NAME_HELPER;

/// What a build does to calls of members.
#[derive(Clone, Debug, Default)]
pub(crate) enum ReceiverPass {
    #[default]
    Unchanged,
    /// Each callee `object.name` becomes `("name", object.name)`. The output is not run.
    Probe,
    /// The calls of members with these names keep their object.
    Keep(BTreeMap<String, ReceiverUse>),
}

/// What the source shows of an export's use of `this`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReceiverUse {
    /// Its value is computed at run time.
    Unknown,
    /// It is declared as a function that reads `this`.
    Certain,
}

/// Returns whether `program` has `import * as name` or `export * as name`.
pub(crate) fn declares_namespace(program: &Program<'_>) -> bool {
    program.body.iter().any(|statement| match statement {
        Statement::ImportDeclaration(import) => (import.specifiers.iter().flatten())
            .any(|specifier| matches!(specifier, ImportDeclarationSpecifier::ImportNamespaceSpecifier(_))),
        Statement::ExportAllDeclaration(export) => export.exported.is_some(),
        _ => false,
    })
}

/// Returns the member names under which `code`, from [`ReceiverPass::Probe`], calls an export that may read `this`.
pub(crate) fn find_receiver_names(code: &str) -> BTreeMap<String, ReceiverUse> {
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, code, SourceType::cjs()).parse();
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(&parsed.program).semantic;
    let readers: HashSet<_> =
        semantic.nodes().iter().filter_map(|node| find_reader(&semantic, node)).collect();
    let mut names = BTreeMap::new();
    for node in semantic.nodes().iter() {
        if let AstKind::SequenceExpression(sequence) = node.kind()
            && let [Expression::StringLiteral(name), Expression::Identifier(callee)] =
                &sequence.expressions[..]
            && let Some(symbol_id) = semantic.scoping().get_reference(callee.reference_id()).symbol_id()
        {
            let (scoping, function) = (semantic.scoping(), find_declared_function(&semantic, symbol_id));
            let is_constant =
                !scoping.symbol_is_mutated(symbol_id) && scoping.symbol_redeclarations(symbol_id).is_empty();
            let receiver_use = match function {
                Some(span) if readers.contains(&span) => ReceiverUse::Certain,
                Some(_) if is_constant => continue,
                _ => ReceiverUse::Unknown,
            };
            let entry = names.entry(name.value.to_string()).or_insert(receiver_use);
            *entry = receiver_use.max(*entry);
        }
    }
    names
}

/// Returns the span of the function whose `this` is read by `node`, which is `this` or a direct `eval`.
fn find_reader(semantic: &Semantic<'_>, node: &AstNode<'_>) -> Option<Span> {
    let span = match node.kind() {
        AstKind::ThisExpression(this) => this.span,
        AstKind::CallExpression(call) if call.callee.is_specific_id("eval") => call.span,
        _ => return None,
    };
    // A computed key of a class has the `this` of the code around the class.
    let has_own_receiver = |kind: &AstKind<'_>| match kind {
        AstKind::PropertyDefinition(property) => !property.key.span().contains_inclusive(span),
        kind => matches!(kind, AstKind::Function(_) | AstKind::StaticBlock(_)),
    };
    Some(semantic.nodes().ancestor_kinds(node.id()).find(has_own_receiver)?.span())
}

/// Returns the span of the function with which `symbol_id` is declared.
fn find_declared_function(semantic: &Semantic<'_>, symbol_id: SymbolId) -> Option<Span> {
    let mut value = match semantic.symbol_declaration(symbol_id).kind() {
        AstKind::Function(function) => return Some(function.span),
        AstKind::VariableDeclarator(variable) if variable.id.is_binding_identifier() => {
            variable.init.as_ref()?
        }
        _ => return None,
    };
    if let Expression::CallExpression(call) = value.without_parentheses()
        && call.callee.is_specific_id(NAME_HELPER)
    {
        value = call.arguments.first()?.as_expression()?;
    }
    Some(value.without_parentheses()).filter(|value| value.is_function()).map(GetSpan::span)
}

impl ReceiverPass {
    /// Returns whether a call of the member `name` keeps its object only because its function is unknown.
    pub fn is_precaution(&self, name: &str) -> bool {
        matches!(self, Self::Keep(names) if names.get(name) == Some(&ReceiverUse::Unknown))
    }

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
            ReceiverPass::Keep(names) if names.contains_key(name) => {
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
