//! Changes a module's syntax tree to an equivalent one, where rolldown would translate the original inexactly.

use oxc::allocator::{Allocator, ReplaceWith, Vec as ArenaVec};
use oxc::ast::ast::{
    AssignmentExpression, BindingPattern, Class, ClassElement, ClassType, Declaration,
    ExportDefaultDeclarationKind, Expression, MemberExpression, ObjectProperty, Program, PropertyKey,
    Statement, VariableDeclarationKind, VariableDeclarator,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::span::{SPAN, Span};

/// Normalizes `program`, which is the value of a JSON module if `is_json`.
pub(crate) fn normalize_program<'a>(allocator: &'a Allocator, program: &mut Program<'a>, is_json: bool) {
    let builder = AstBuilder::new(allocator);
    import_re_exported_modules(program, &builder);
    for statement in &mut program.body {
        let declaration = match statement {
            Statement::ExportDeclaration(export) => Some(&mut export.declaration),
            _ => statement.as_declaration_mut(),
        };
        if let Some(declaration) = declaration {
            declare_class_with_let(declaration, &builder);
        }
    }
    Normalizer { builder, is_json }.visit_program(program);
}

/// rolldown does not run a CommonJS module after `export * from`, unless one of its names is used.
fn import_re_exported_modules<'a>(program: &mut Program<'a>, builder: &AstBuilder<'a>) {
    for index in (0..program.body.len()).rev() {
        if let Statement::ExportAllDeclaration(export) = &program.body[index]
            && export.export_kind.is_value()
            && export.exported.is_none()
            && export.with_clause.is_none()
        {
            let (span, source) = (export.span, export.source.clone());
            let import = Statement::new_import_declaration(
                span,
                None,
                source,
                None,
                None,
                export.export_kind,
                builder,
            );
            program.body.insert(index, import);
        }
    }
}

/// rolldown declares a top-level class with `var`, so reading it too early would give `undefined` and not throw.
fn declare_class_with_let<'a>(declaration: &mut Declaration<'a>, builder: &AstBuilder<'a>) {
    declaration.replace_with(|declaration| match declaration {
        // Only a declaration can have TypeScript's experimental decorators.
        Declaration::ClassDeclaration(mut class)
            if !class.declare
                && !has_decorators(&class)
                && let Some(id) = class.id.clone() =>
        {
            class.r#type = ClassType::ClassExpression;
            let (span, pattern) =
                (class.span, BindingPattern::new_binding_identifier(id.span, id.name, builder));
            let variable = VariableDeclarator::new(
                span,
                pattern,
                None,
                Some(Expression::ClassExpression(class)),
                false,
                builder,
            );
            Declaration::new_variable_declaration(
                span,
                VariableDeclarationKind::Let,
                [variable],
                false,
                builder,
            )
        }
        declaration => declaration,
    });
}

fn has_decorators(class: &Class<'_>) -> bool {
    let is_decorated = |element: &ClassElement<'_>| match element {
        ClassElement::MethodDefinition(method)
            if method.value.params.items.iter().any(|item| !item.decorators.is_empty()) =>
        {
            true
        }
        _ => element.has_decorator(),
    };
    !class.decorators.is_empty() || class.body.body.iter().any(is_decorated)
}

struct Normalizer<'a> {
    builder: AstBuilder<'a>,
    is_json: bool,
}

fn is_function_declaration(statement: &Statement<'_>) -> bool {
    match statement {
        Statement::ExportDeclaration(export) => {
            matches!(export.declaration, Declaration::FunctionDeclaration(_))
        }
        Statement::ExportDefaultDeclaration(export) => {
            matches!(export.declaration, ExportDefaultDeclarationKind::FunctionDeclaration(_))
        }
        _ => matches!(statement, Statement::FunctionDeclaration(_)),
    }
}

impl<'a> VisitMut<'a> for Normalizer<'a> {
    /// rolldown restores the `name` of a renamed function after its declaration, which earlier statements can use.
    fn visit_statements(&mut self, statements: &mut ArenaVec<'a, Statement<'a>>) {
        statements.sort_by_key(|statement| !is_function_declaration(statement));
        walk_mut::walk_statements(self, statements);
    }

    /// After `exports.name = value`, rolldown reads `name` of a default import from a read-only copy of `exports`, and
    /// passes that copy as `this`. It does not recognize `(exports).name = value`.
    fn visit_assignment_expression(&mut self, assignment: &mut AssignmentExpression<'a>) {
        let object = match assignment.left.as_member_expression_mut() {
            Some(MemberExpression::StaticMemberExpression(member)) => Some(&mut member.object),
            Some(MemberExpression::ComputedMemberExpression(member)) => Some(&mut member.object),
            _ => None,
        };
        if let Some(object) = object.filter(|object| object.is_specific_id("exports")) {
            object
                .replace_with(|object| Expression::new_parenthesized_expression(SPAN, object, &self.builder));
        }
        walk_mut::walk_assignment_expression(self, assignment);
    }

    /// rolldown would print these as `__proto__: value`, which sets the prototype.
    fn visit_object_property(&mut self, property: &mut ObjectProperty<'a>) {
        if (self.is_json || property.shorthand) && property.key.is_specific_static_name("__proto__") {
            property.key = PropertyKey::new_string_literal(SPAN, "__proto__", None, &self.builder);
            (property.computed, property.shorthand) = (true, false);
        }
        walk_mut::walk_object_property(self, property);
    }
}

/// Gives added code one position in the source map, or none with [`SPAN`].
pub(crate) struct SpanSetter(pub Span);

impl VisitMut<'_> for SpanSetter {
    fn visit_span(&mut self, span: &mut Span) {
        *span = self.0;
    }
}
