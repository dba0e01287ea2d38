//! Finds conversions of objects to primitives, whose `valueOf` or `toString` oxc assumes to have no effect.

use oxc::ast::ast::{
    Argument, ArrowFunctionExpression, BinaryExpression, BinaryOperator, CallExpression, Expression,
    Function, NewExpression, PropertyKey, Statement,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::ScopeFlags;
use oxc_ecmascript::side_effects::MayHaveSideEffectsContext;
use oxc_ecmascript::{DetermineValueType, ValueType};

/// The built-in functions that oxc takes for pure, and that convert no argument.
const NON_CONVERTING_FUNCTIONS: [&str; 6] = ["Boolean", "Map", "Object", "Set", "WeakMap", "WeakSet"];

/// Returns whether running `statement`, in which oxc finds no effect, may convert an object.
pub(crate) fn may_convert_object<'a>(
    statement: &Statement<'a>,
    context: &impl MayHaveSideEffectsContext<'a>,
) -> bool {
    let mut finder = ConversionFinder { context, is_found: false };
    finder.visit_statement(statement);
    finder.is_found
}

struct ConversionFinder<'c, C> {
    context: &'c C,
    is_found: bool,
}

impl<'a, C: MayHaveSideEffectsContext<'a>> ConversionFinder<'_, C> {
    fn check_operand(&mut self, operand: &Expression<'a>) {
        let is_symbol =
            operand.as_member_expression().is_some_and(|member| member.object().is_specific_id("Symbol"));
        self.is_found |= !is_symbol
            && matches!(operand.value_type(self.context), ValueType::Object | ValueType::Undetermined);
    }

    fn check_call(&mut self, callee: &Expression<'a>, arguments: &[Argument<'a>], is_annotated: bool) {
        match callee.without_parentheses() {
            _ if is_annotated || self.context.manual_pure_functions(callee) => {}
            Expression::FunctionExpression(function) => {
                walk::walk_function(self, function, ScopeFlags::Function)
            }
            Expression::ArrowFunctionExpression(function) => {
                walk::walk_arrow_function_expression(self, function)
            }
            _ if NON_CONVERTING_FUNCTIONS.iter().any(|name| callee.is_specific_id(name)) => {}
            _ => arguments.iter().for_each(|argument| match argument.as_expression() {
                Some(operand) => self.check_operand(operand),
                None => self.is_found = true,
            }),
        }
        arguments.iter().for_each(|argument| self.visit_argument(argument));
    }
}

impl<'a, C: MayHaveSideEffectsContext<'a>> Visit<'a> for ConversionFinder<'_, C> {
    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}

    fn visit_arrow_function_expression(&mut self, _: &ArrowFunctionExpression<'a>) {}

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        self.check_call(&call.callee, &call.arguments, call.pure);
    }

    fn visit_new_expression(&mut self, call: &NewExpression<'a>) {
        self.check_call(&call.callee, &call.arguments, call.pure);
    }

    fn visit_binary_expression(&mut self, binary: &BinaryExpression<'a>) {
        let operands = [&binary.left, &binary.right];
        let is_loose_equality =
            matches!(binary.operator, BinaryOperator::Equality | BinaryOperator::Inequality)
                && !operands.iter().any(|operand| operand.is_null_or_undefined());
        if is_loose_equality || binary.operator.is_compare() {
            operands.into_iter().for_each(|operand| self.check_operand(operand));
        }
        walk::walk_binary_expression(self, binary);
    }

    fn visit_property_key(&mut self, key: &PropertyKey<'a>) {
        key.as_expression().into_iter().for_each(|operand| self.check_operand(operand));
        walk::walk_property_key(self, key);
    }
}
