//! Makes `arguments` follow the parameters in the sloppy functions of a CommonJS module, although the bundle is strict.

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::Function;
use oxc::parser::Parser;
use oxc::semantic::{NodeId, Semantic, SemanticBuilder};
use oxc::span::{GetSpan, SourceType};
use string_wizard::MagicString;

/// The methods of arrays that move or replace elements, as in `[].shift.call(arguments)`.
const MUTATING_METHODS: [&str; 7] = ["copyWithin", "fill", "reverse", "shift", "sort", "splice", "unshift"];

/// Returns `source` with accessors on `arguments` in each function that changes a parameter or an element. `None` means
/// that it has no such function, or is no CommonJS module. It keeps every line number.
pub(crate) fn map_arguments(source: &str) -> Option<MagicString<'_>> {
    if !source.contains("arguments") || !source.contains("exports") {
        return None;
    }
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, source, SourceType::cjs()).parse();
    if parsed.panicked || !parsed.diagnostics.is_empty() || parsed.module_record.has_module_syntax {
        return None;
    }
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(&parsed.program).semantic;
    let (scoping, nodes) = (semantic.scoping(), semantic.nodes());
    let (mut output, mut mapped_ids) = (MagicString::new(source), std::collections::HashSet::new());
    for &reference_id in scoping.root_unresolved_references().get("arguments")? {
        let node_id = scoping.get_reference(reference_id).node_id();
        let Some(function) = nodes.ancestor_kinds(node_id).find_map(AstKind::as_function) else { continue };
        let is_length = matches!(nodes.parent_kind(node_id), AstKind::StaticMemberExpression(member) if member.property.name == "length");
        if is_length || scoping.scope_flags(function.scope_id()).is_strict_mode() {
            continue;
        }
        let (body, is_written) = (function.body.as_ref()?, is_element_written(&semantic, node_id));
        for (index, name, is_assigned) in list_simple_parameters(&semantic, function).unwrap_or_default() {
            if (is_written || is_assigned) && mapped_ids.insert((function.scope_id(), index)) {
                let text = format!(
                    ";if (arguments.length > {index}) arguments.__defineGetter__({index}, () => {name}), \
                     arguments.__defineSetter__({index}, ({name}$) => {name} = {name}$);"
                );
                output.append_left(body.statements.first()?.span().start, text).ok()?;
            }
        }
    }
    Some(output).filter(MagicString::has_changed)
}

/// Returns each parameter's index, name, and whether it is assigned. With a default, a pattern or a rest, none is mapped.
fn list_simple_parameters<'a>(
    semantic: &Semantic<'a>,
    function: &Function<'a>,
) -> Option<Vec<(usize, &'a str, bool)>> {
    let scoping = semantic.scoping();
    let parameters = function.params.items.iter().enumerate().map(|(index, parameter)| {
        let id = parameter.pattern.get_binding_identifier().filter(|_| parameter.initializer.is_none())?;
        let is_redeclared = !scoping.symbol_redeclarations(id.symbol_id()).is_empty();
        Some((index, id.name.as_str(), is_redeclared || scoping.symbol_is_mutated(id.symbol_id())))
    });
    parameters.collect::<Option<_>>().filter(|_| function.params.rest.is_none())
}

/// Returns whether the use of `arguments` at `node_id` changes an element.
fn is_element_written(semantic: &Semantic<'_>, node_id: NodeId) -> bool {
    let mut ancestors = semantic.nodes().ancestor_kinds(node_id);
    match (ancestors.next(), ancestors.next()) {
        (Some(AstKind::ComputedMemberExpression(_)), Some(AstKind::UpdateExpression(_))) => true,
        (
            Some(AstKind::ComputedMemberExpression(member)),
            Some(AstKind::AssignmentExpression(assignment)),
        ) => assignment.left.span() == member.span,
        (Some(AstKind::CallExpression(call)), _) => {
            let method =
                call.callee.as_member_expression().and_then(|callee| callee.object().as_member_expression());
            method
                .and_then(|method| method.static_property_name())
                .is_some_and(|name| MUTATING_METHODS.contains(&name))
        }
        _ => false,
    }
}
