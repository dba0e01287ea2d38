//! Reads and edits the statements in which rolldown creates a module's namespace object.

use oxc::ast::ast::{BindingIdentifier, Expression, ObjectProperty, Statement};
use oxc::span::GetSpan;

/// rolldown's helper that creates a namespace from an object with a getter for each export.
const EXPORT_HELPER: &str = "__exportAll";

/// Returns the variable and the getters of `statement`, if it is `var name = __exportAll({ ... })`.
pub(crate) fn match_namespace<'r, 'a>(
    statement: &'r Statement<'a>,
) -> Option<(&'r BindingIdentifier<'a>, Vec<&'r ObjectProperty<'a>>)> {
    let Statement::VariableDeclaration(declaration) = statement else { return None };
    let [variable] = &declaration.declarations[..] else { return None };
    let Expression::CallExpression(call) = variable.init.as_ref()? else { return None };
    let argument = call.arguments.first().filter(|_| call.callee.is_specific_id(EXPORT_HELPER))?;
    let Expression::ObjectExpression(object) = argument.as_expression()? else { return None };
    let getters = object.properties.iter().map(|property| property.as_property()).collect::<Option<_>>()?;
    Some((variable.id.get_binding_identifier()?, getters))
}

/// Returns a getter that throws in place of `getter`, whose export is not in the bundle, and the range that it replaces.
pub(crate) fn replace_getter(getter: &ObjectProperty<'_>) -> (std::ops::Range<usize>, &'static str) {
    const TEXT: &str = r#"() => { throw new ReferenceError("the bundle omits this unused export of a package; refer to it by name to keep it"); }"#;
    let span = getter.value.span();
    (span.start as usize..span.end as usize, TEXT)
}
