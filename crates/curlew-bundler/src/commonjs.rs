//! Gives a CommonJS module what it has in Node: a `require` that is a function, and sloppy mode unless it says "use strict".

use std::path::Path;

use oxc::allocator::Allocator;
use oxc::ast::ast::{
    Argument, CallExpression, Expression, IdentifierReference, ObjectProperty, Program, Statement,
};
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::parser::Parser;
use oxc::semantic::{Scoping, SemanticBuilder, SymbolFlags};
use oxc::span::{SPAN, SourceType};
use oxc_resolver::{PackageType, ResolveOptions, Resolver};

use crate::normalization::SpanSetter;

/// rolldown drops a module's directives, so the module starts with this statement until [`restore_directives`].
const SLOPPY_MARKER: &str = r#"("curlew sloppy mode");"#;
/// The directive of `sloppy-directive.patch` in `curlew-quickjs`. It is as long as the marker, so no position moves.
const SLOPPY_DIRECTIVE: &str = r#" "curlew sloppy mode" ;"#;

/// The value of `require` except in the calls that rolldown links. It finds no module.
const REQUIRE_NAME: &str = "curlewRequire";
const REQUIRE_DECLARATION: &str = r#"function curlewRequire(id) {
    const message = `Cannot find module '${id}': the bundler links only a direct call of require with a string literal`;
    throw Object.assign(new Error(message), { code: "MODULE_NOT_FOUND" });
}"#;

/// Returns `code` with each module's marker of sloppy mode as a directive.
pub(crate) fn restore_directives(code: &str) -> String {
    code.replace(SLOPPY_MARKER, SLOPPY_DIRECTIVE)
}

/// Adapts `program`, which is the JavaScript file `id`, if Node would run it as CommonJS.
pub(crate) fn adapt_commonjs_module<'a>(allocator: &'a Allocator, program: &mut Program<'a>, id: &str) {
    if program.body.is_empty()
        || program.body.iter().any(Statement::is_module_declaration)
        || is_declared_as_module(id)
    {
        return;
    }
    // rolldown parses a `.js` file as a module, in which a block's function is not visible outside that block.
    let source_type = program.source_type;
    program.source_type = source_type.with_commonjs(true);
    let scoping = SemanticBuilder::new().build(program).semantic.into_scoping();
    if redeclares_wrapper_parameter(&scoping) {
        program.source_type = source_type;
        return;
    }
    let mut renamer = RequireRenamer { scoping, has_renamed: false };
    renamer.visit_program(program);

    let marker = if program.has_use_strict_directive() { "" } else { SLOPPY_MARKER };
    let declaration = if renamer.has_renamed { REQUIRE_DECLARATION } else { "" };
    // rolldown gives a file its own function only if it mentions `module` or `exports`.
    let text = allocator.alloc_str(&format!("{marker} {declaration} () => module;"));
    let mut prologue = Parser::new(allocator, text, SourceType::cjs()).parse().program;
    SpanSetter(SPAN).visit_program(&mut prologue);
    program.body.splice(0..0, prologue.body);
}

/// Returns whether the file's extension or its `package.json` makes it an ECMAScript module.
fn is_declared_as_module(id: &str) -> bool {
    let find_package_type = || {
        let resolution =
            Resolver::new(ResolveOptions::default()).resolve(Path::new(id).parent()?, id).ok()?;
        resolution.package_json()?.r#type()
    };
    id.ends_with(".mjs") || !id.ends_with(".cjs") && find_package_type() == Some(PackageType::Module)
}

/// Returns whether the top level has a declaration such as `const exports`, for which Node runs a file as a module.
fn redeclares_wrapper_parameter(scoping: &Scoping) -> bool {
    scoping.iter_bindings_in(scoping.root_scope_id()).any(|id| {
        matches!(scoping.symbol_name(id), "exports" | "module")
            && scoping.symbol_flags(id).intersects(SymbolFlags::BlockScopedVariable | SymbolFlags::Class)
    })
}

/// Returns whether rolldown links a `require` of `specifier`, or of one of its branches.
fn is_linkable(specifier: &Expression<'_>) -> bool {
    match specifier.without_parentheses() {
        Expression::ConditionalExpression(choice) => {
            is_linkable(&choice.consequent) || is_linkable(&choice.alternate)
        }
        specifier => {
            specifier.is_no_substitution_template() || matches!(specifier, Expression::StringLiteral(_))
        }
    }
}

struct RequireRenamer {
    scoping: Scoping,
    has_renamed: bool,
}

impl<'a> VisitMut<'a> for RequireRenamer {
    fn visit_call_expression(&mut self, call: &mut CallExpression<'a>) {
        if call.callee.is_specific_id("require")
            && call.arguments.first().and_then(Argument::as_expression).is_some_and(is_linkable)
        {
            self.visit_arguments(&mut call.arguments);
        } else {
            walk_mut::walk_call_expression(self, call);
        }
    }

    fn visit_object_property(&mut self, property: &mut ObjectProperty<'a>) {
        walk_mut::walk_object_property(self, property);
        property.shorthand &= !property.value.is_specific_id(REQUIRE_NAME);
    }

    fn visit_identifier_reference(&mut self, identifier: &mut IdentifierReference<'a>) {
        if identifier.name == "require"
            && self.scoping.get_reference(identifier.reference_id()).symbol_id().is_none()
        {
            (identifier.name, self.has_renamed) = (REQUIRE_NAME.into(), true);
        }
    }
}
