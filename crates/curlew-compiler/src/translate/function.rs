//! Translates one function's bytecode, operation by operation. One without a translation becomes a bail-out.

use std::ops::ControlFlow;

use rustc_hash::{FxHashMap, FxHashSet};

use super::initialization::{VariableSet, find_checked_variables};
use super::operations::{describe_operation, find_binary_operator, find_permutation, find_unary_operator};
use super::stack::{Emitter, Entry};
use super::{Linker, Unit, Variable};
use crate::coverage::{Use, Uses};
use crate::dump::{Bytecode, Capture, GLOBAL_OBJECT_ITEM, GLOBAL_VARIABLES_ITEM, Operation};
use crate::exit::{OrBailOut, Result, bail_out, require};
use crate::heap::Location;
use crate::ir::{
    BinaryOperator, CallInput, Condition, Expression, Function, Instruction, Register, StoreMode,
    UnaryOperator,
};
use crate::value::{ObjectId, Value};

/// Translating an operation takes time in proportion to the stack's depth.
const MAX_STACK_SIZE: u32 = 256;
/// The temporary registers that the translation of one operation needs beyond the stack's.
const SPARE_TEMPORARY_COUNT: usize = 6;

struct Translator<'t, 'a, 'd> {
    linker: &'t mut Linker<'a, 'd>,
    unit: &'t Unit<'d>,
    bytecode: &'d Bytecode<'d>,
    uses: &'t mut Uses<'d>,
    emitter: Emitter,
    first_register: Register,
    checked_variables: VariableSet,
    /// For each depth of the stack, the key of the method that was last loaded there.
    method_keys: FxHashMap<usize, Option<Value>>,
}

pub(super) fn translate_function<'d>(
    linker: &mut Linker<'_, 'd>,
    unit: &Unit<'d>,
    uses: &mut Uses<'d>,
) -> Result<Function> {
    let bytecode = unit.bytecode.filter(|bytecode| bytecode.stack_size <= MAX_STACK_SIZE).or_bail_out()?;
    if bytecode.is_async {
        uses.add_obstacle(0, "an async function");
        return bail_out();
    }
    if bytecode.is_generator
        && bytecode
            .operations
            .iter()
            .any(|operation| operation.name == "gosub" || operation.name.starts_with("using"))
    {
        uses.add_obstacle(0, "a generator with a `finally` block");
        return bail_out();
    }
    let children =
        bytecode.constants.iter().filter_map(|constant| linker.importer.dump.get_bytecode(constant));
    let max_capture_count = children.map(|child| child.captures.len()).max().unwrap_or(0);
    require(max_capture_count <= MAX_STACK_SIZE as usize)?;
    let variable_count = bytecode.captured_flags.len();
    let register_count =
        variable_count + bytecode.stack_size as usize + max_capture_count + SPARE_TEMPORARY_COUNT;
    let first_register = linker.add_registers(register_count, Value::UNDEFINED);
    let mut emitter = Emitter::new(Function {
        window: first_register as usize..first_register as usize + register_count,
        parameter_count: bytecode.parameter_count as usize,
        variable_count,
        is_derived_constructor: bytecode.is_derived_constructor,
        is_generator: bytecode.is_generator,
        home_object: unit.home_object,
        ..Function::default()
    });
    for (register, _) in
        (first_register..).zip(&bytecode.captured_flags).filter(|(_, is_captured)| **is_captured)
    {
        emitter.emit(Instruction::Assign(register, Expression::CreateCell(register)));
    }
    let checked_variables = find_checked_variables(bytecode);
    let mut translator = Translator {
        linker,
        unit,
        bytecode,
        uses,
        emitter,
        first_register,
        checked_variables,
        method_keys: FxHashMap::default(),
    };
    let block_starts = FxHashSet::from_iter(
        bytecode.operations.iter().filter_map(|operation| bytecode.find_target(operation)),
    );
    while let Some(block) = translator.emitter.start_next_block() {
        for (index, operation) in bytecode.operations.iter().enumerate().skip(block) {
            if index > block && block_starts.contains(&index) {
                translator.emitter.jump_to(index)?;
                break;
            }
            match translator.translate_control_flow(operation) {
                Ok(ControlFlow::Continue(())) => continue,
                Ok(ControlFlow::Break(())) => {}
                Err(_) => {
                    translator.uses.add_obstacle(operation.offset, describe_operation(operation));
                    translator.emitter.emit(Instruction::BailOut);
                }
            }
            break;
        }
    }
    Ok(translator.emitter.finish())
}

impl Translator<'_, '_, '_> {
    fn push_constant(&mut self, value: impl Into<Value>) {
        self.emitter.push(self.linker.add_constant(value.into()));
    }

    fn apply_to_top(&mut self, create_expression: impl FnOnce(Register) -> Expression) {
        let operand = self.emitter.pop();
        self.emitter.push_result(create_expression(operand));
    }

    fn apply_unary(&mut self, operator: UnaryOperator) {
        self.apply_to_top(|operand| Expression::Unary(operator, operand));
    }

    fn apply_binary(&mut self, operator: BinaryOperator) {
        let right = self.emitter.pop();
        self.apply_to_top(|left| Expression::Binary(operator, left, right));
    }

    fn compare_top(&mut self, constant: Value) {
        let right = self.linker.add_constant(constant);
        self.apply_to_top(|left| Expression::StrictlyEqual { is_negated: false, left, right });
    }

    fn require_top(&mut self, condition: Condition) {
        self.emitter.emit(Instruction::Require(condition, self.emitter.peek(0)));
    }

    fn find_constant(&self, depth: usize) -> Option<Value> {
        self.linker.find_constant(self.emitter.peek(depth))
    }

    /// Records a use of the entry at `depth`, if that is an object of the top level.
    fn record_use(
        &mut self,
        operation: &Operation<'_>,
        depth: usize,
        create_use: impl FnOnce(ObjectId) -> Use,
    ) {
        if let Some(object) = self.find_constant(depth).and_then(Value::as_object) {
            self.uses.add_use(operation.offset, create_use(object));
        }
    }

    /// Returns whether the block continues after `operation`.
    fn translate_control_flow(&mut self, operation: &Operation<'_>) -> Result<ControlFlow<()>> {
        let block = self.bytecode.find_target(operation).unwrap_or_default();
        let last_instruction = match operation.name {
            "goto" => return self.emitter.jump_to(block).map(ControlFlow::Break),
            "return" | "return_async" => Instruction::Return(self.emitter.pop()),
            "return_undef" => Instruction::Return(self.linker.add_constant(Value::UNDEFINED)),
            "tail_call" | "tail_call_method" => {
                self.translate_call(operation)?;
                Instruction::Return(self.emitter.pop())
            }
            "throw" => Instruction::Throw(self.emitter.pop()),
            // `yield*` uses `iterator_call` only when its generator is closed.
            "throw_error" | "iterator_call" => Instruction::BailOut,

            "ret" => Instruction::JumpIndirect(self.emitter.pop()),
            "if_true" | "if_false" => {
                self.emitter.normalize_stack(1);
                let (condition, target) = (self.emitter.pop(), self.emitter.link_block(block)?);
                self.emitter.emit(Instruction::Branch {
                    expected: operation.name == "if_true",
                    condition,
                    target,
                });
                return Ok(ControlFlow::Continue(()));
            }
            "catch" | "gosub" => {
                self.emitter.normalize_stack(0);
                let (link, target) = (self.emitter.push_temporary(), self.emitter.link_block(block)?);
                self.emitter.pop();
                match operation.name {
                    "catch" => self.emitter.push_entry(Entry::Catch(block)),
                    _ => self.emitter.emit(Instruction::JumpAndLink { link, target }),
                }
                return Ok(ControlFlow::Continue(()));
            }
            _ => return self.translate_operator(operation).map(ControlFlow::Continue),
        };
        self.emitter.emit(last_instruction);
        Ok(ControlFlow::Break(()))
    }

    fn translate_operator(&mut self, operation: &Operation<'_>) -> Result<()> {
        let Operation { name, operand, .. } = *operation;
        match name {
            _ if let Some((count, indexes)) = find_permutation(name) => {
                self.emitter.rearrange(count, indexes)
            }
            _ if let Some(operator) = find_unary_operator(name) => self.apply_unary(operator),
            _ if let Some(operator) = find_binary_operator(name) => self.apply_binary(operator),
            "initial_yield" => {
                self.emitter.emit(Instruction::Yield(self.linker.add_constant(Value::UNDEFINED)))
            }
            "yield" | "yield_star" => {
                if name == "yield_star" {
                    let key = self.linker.importer.heap.strings.intern_text("value")?;
                    self.load_property(operation, key.into());
                }
                let value = self.emitter.pop();
                self.emitter.emit(Instruction::Yield(value));
                // Only `next` without an argument resumes a generator.
                self.push_constant(Value::UNDEFINED);
                self.push_constant(0.0);
            }
            "iterator_next" => {
                self.emitter.rearrange(4, &[0, 1, 2, 0]);
                self.apply_unary(UnaryOperator::GetNextResult);
            }
            "nip_catch" => self.emitter.unwind_to_marker()?,
            "lnot" => self.apply_to_top(Expression::Not),
            "neq" => {
                self.apply_binary(BinaryOperator::LooselyEqual);
                self.apply_to_top(Expression::Not);
            }
            "strict_eq" | "strict_neq" => {
                let right = self.emitter.pop();
                self.apply_to_top(|left| Expression::StrictlyEqual {
                    is_negated: name == "strict_neq",
                    left,
                    right,
                });
            }
            "is_undefined_or_null" => self.apply_to_top(Expression::IsNullish),
            "is_undefined" => self.compare_top(Value::UNDEFINED),
            "is_null" => self.compare_top(Value::NULL),
            _ if let Some(type_name) = name.strip_prefix("typeof_is_") => {
                let type_name = self.linker.importer.heap.strings.intern_text(type_name)?;
                self.apply_unary(UnaryOperator::TypeOf);
                self.compare_top(type_name.into());
            }
            "post_inc" | "post_dec" => {
                self.apply_unary(UnaryOperator::ToNumeric);
                self.emitter.rearrange(1, &[0, 0]);
                self.apply_unary(if name == "post_inc" {
                    UnaryOperator::Increment
                } else {
                    UnaryOperator::Decrement
                });
            }
            "to_object" | "check_object" => self.require_top(Condition::Object),
            "to_propkey2" => {
                self.emitter.emit(Instruction::Require(Condition::Object, self.emitter.peek(1)));
                self.apply_unary(UnaryOperator::ToPropertyKey);
            }
            "for_of_start" => {
                self.apply_unary(UnaryOperator::IterateValues);
                self.push_constant(Value::UNDEFINED);
                self.emitter.push_entry(Entry::Loop);
            }
            "for_of_next" | "for_in_next" => {
                let is_for_in = name == "for_in_next";
                let iterator = self.emitter.peek(if is_for_in { 0 } else { 2 + operand as usize });
                let (value, is_done) = (self.emitter.push_temporary(), self.emitter.push_temporary());
                self.emitter.emit(Instruction::Advance { is_for_in, iterator, value, is_done });
            }
            _ => return self.translate_literal(operation),
        }
        Ok(())
    }

    fn translate_literal(&mut self, operation: &Operation<'_>) -> Result<()> {
        let (importer, operand) = (&mut *self.linker.importer, operation.operand);
        let constant = match operation.name {
            "push_i32" | "push_i16" | "push_i8" => f64::from(operand).into(),
            "push_bigint_i32" => importer.heap.create_bigint(operand.into())?,
            "push_const" => importer.import_constant(&self.bytecode.constants[operand as usize])?,
            "push_atom_value" => importer.import_constant(&operation.atom)?,
            "push_empty_string" => importer.heap.strings.intern_text("")?.into(),
            "undefined" => Value::UNDEFINED,
            "null" => Value::NULL,
            "push_false" => Value::FALSE,
            "push_true" => Value::TRUE,
            _ => return self.translate_variable(operation),
        };
        self.push_constant(constant);
        Ok(())
    }

    /// Pushes the parameter or local variable at `index` of the window.
    fn load_variable(&mut self, index: usize) {
        self.emitter.push(self.first_register + index as Register);
        if self.bytecode.captured_flags[index] {
            self.apply_to_top(Expression::LoadCell);
        }
    }

    fn store_variable(&mut self, index: usize) {
        let register = self.first_register + index as Register;
        if self.bytecode.captured_flags[index] {
            let value = self.emitter.pop();
            self.emitter.emit(Instruction::StoreCell { cell: register, value });
        } else {
            self.emitter.pop_into(register);
        }
    }

    fn translate_variable(&mut self, operation: &Operation<'_>) -> Result<()> {
        let Operation { name, operand, .. } = *operation;
        let first_local = if name.ends_with("_arg") { 0 } else { self.bytecode.parameter_count as usize };
        let index = first_local.wrapping_add(operand as usize);
        let is_checked = self.checked_variables.contains(operand)
            || self.bytecode.captured_flags.get(index) == Some(&true);
        match name {
            "get_loc" | "get_arg" | "get_loc_check" => {
                self.load_variable(index);
                if is_checked && name == "get_loc_check" {
                    self.require_top(Condition::Initialized);
                }
            }
            "get_loc0_loc1" => (index..index + 2).for_each(|index| self.load_variable(index)),
            "put_loc" | "put_arg" => self.store_variable(index),
            "set_loc" | "set_arg" => {
                self.store_variable(index);
                self.load_variable(index);
            }
            "put_loc_check" | "put_loc_check_init" => {
                if is_checked {
                    self.load_variable(index);
                    self.require_top(if name == "put_loc_check" {
                        Condition::Initialized
                    } else {
                        Condition::Uninitialized
                    });
                    self.emitter.pop();
                }
                self.store_variable(index);
            }
            "set_loc_uninitialized" if is_checked => {
                self.push_constant(Value::UNINITIALIZED);
                self.store_variable(index);
            }
            "set_loc_uninitialized" => {}
            "close_loc" if self.bytecode.captured_flags[index] => {
                self.load_variable(index);
                self.apply_to_top(Expression::CreateCell);
                self.emitter.pop_into(self.first_register + index as Register);
            }
            "inc_loc" | "dec_loc" => {
                self.load_variable(index);
                self.apply_unary(if name == "inc_loc" {
                    UnaryOperator::Increment
                } else {
                    UnaryOperator::Decrement
                });
                self.store_variable(index);
            }
            "add_loc" => {
                self.load_variable(index);
                self.emitter.rearrange(2, &[1, 0]);
                self.apply_binary(BinaryOperator::Add);
                self.store_variable(index);
            }
            _ => return self.translate_outer_variable(operation),
        }
        Ok(())
    }

    fn load_outer_variable(&mut self, index: usize) -> Result<()> {
        match self.unit.variables[index] {
            Variable::Unsupported => return bail_out(),
            Variable::Cell(index) => {
                self.emitter.push_result(Expression::GetCapturedCell(index));
                self.apply_to_top(Expression::LoadCell);
            }
            Variable::TopLevel(id) => {
                self.emitter.push(self.linker.locate_variable(id)?);
                // Any call may assign to the variable.
                if self.find_constant(0).is_none() {
                    self.apply_to_top(Expression::Copy);
                }
            }
        }
        Ok(())
    }

    fn store_outer_variable(&mut self, index: usize) -> Result<()> {
        match self.unit.variables[index] {
            Variable::Unsupported => return bail_out(),
            Variable::Cell(index) => {
                self.emitter.push_result(Expression::GetCapturedCell(index));
                let (cell, value) = (self.emitter.pop(), self.emitter.pop());
                self.emitter.emit(Instruction::StoreCell { cell, value });
            }
            Variable::TopLevel(id) => self.emitter.pop_into(self.linker.locate_variable(id)?),
        }
        Ok(())
    }

    fn translate_outer_variable(&mut self, operation: &Operation<'_>) -> Result<()> {
        let (name, index) = (operation.name, operation.operand as usize);
        match name {
            "get_var_ref" | "get_var_ref_check" => {
                self.load_outer_variable(index)?;
                self.record_use(operation, 0, Use::Value);
                if let Variable::Cell(_) = self.unit.variables[index] {
                    self.require_top(Condition::Initialized);
                }
            }
            "put_var_ref" => self.store_outer_variable(index)?,
            "set_var_ref" => {
                self.emitter.rearrange(1, &[0, 0]);
                self.store_outer_variable(index)?;
            }
            "put_var_ref_check" | "put_var_ref_check_init" => {
                self.load_outer_variable(index)?;
                self.require_top(if name == "put_var_ref_check" {
                    Condition::Initialized
                } else {
                    Condition::Uninitialized
                });
                self.emitter.pop();
                self.store_outer_variable(index)?;
            }
            "get_var" | "get_var_undef" => {
                let key = self.linker.importer.import_constant(&operation.atom)?;
                let heap = &mut self.linker.importer.heap;
                let mut is_missing = |item| {
                    matches!(
                        heap.locate_property(heap.get_object(ObjectId(item)).shape, key),
                        Ok(Location::Missing)
                    )
                };
                require(is_missing(GLOBAL_VARIABLES_ITEM))?;
                let default =
                    (name == "get_var_undef" && is_missing(GLOBAL_OBJECT_ITEM)).then_some(Value::UNDEFINED);
                let value =
                    heap.find_constant(ObjectId(GLOBAL_OBJECT_ITEM).into(), key).or(default).or_bail_out()?;
                self.push_constant(value);
                self.record_use(operation, 0, Use::Value);
            }
            "fclosure" => {
                let id = *self.unit.children.get(&index).or_bail_out()?;
                let child =
                    self.linker.importer.dump.get_bytecode(&self.bytecode.constants[index]).or_bail_out()?;
                let mut cell_count = 0;
                for capture in &child.captures {
                    match *capture {
                        Capture::Parameter(index) => self.push_cell(index)?,
                        Capture::Local(index) => self.push_cell(self.bytecode.parameter_count + index)?,
                        Capture::Captured(index) => match self.unit.variables[index as usize] {
                            Variable::Cell(index) => {
                                self.emitter.push_result(Expression::GetCapturedCell(index))
                            }
                            _ => continue,
                        },
                    }
                    cell_count += 1;
                }
                let cells = self.emitter.pop_operands(cell_count)?;
                self.emitter.push_result(Expression::CreateClosure(id, cells));
                self.uses.add_use(operation.offset, Use::Closure(id));
            }
            _ => return self.translate_property(operation),
        }
        Ok(())
    }

    fn push_cell(&mut self, index: u32) -> Result<()> {
        self.emitter.push(self.first_register + index);
        require(self.bytecode.captured_flags[index as usize])
    }

    /// Replaces the object on top of the stack with its property `key`, which is an atom or a symbol.
    fn load_property(&mut self, operation: &Operation<'_>, key: Value) {
        self.record_use(operation, 0, Use::Read);
        let (object, intrinsics) = (self.find_constant(0), self.linker.intrinsics);
        let heap = &mut self.linker.importer.heap;
        if key.as_text().and_then(|key| heap.strings.parse_array_index(key)).is_some() {
            let key = self.linker.add_constant(key);
            return self.apply_to_top(|object| Expression::GetElement(object, key));
        }
        let is_length = key == intrinsics.keys.length;
        let constant = object.filter(|_| !is_length).and_then(|object| match object.as_text() {
            None => heap.find_constant(object, key),
            Some(_) => heap.find_constant(heap.shapes.get_shape(intrinsics.shapes.string).prototype, key),
        });
        if let Some(constant) = constant {
            self.emitter.pop();
            self.push_constant(constant);
            return self.record_use(operation, 0, Use::Value);
        }
        let cache = self.linker.add_cache(key);
        self.uses.add_use(operation.offset, Use::Key(key));
        self.apply_to_top(|object| {
            if is_length { Expression::GetLength(object, cache) } else { Expression::GetField(object, cache) }
        });
    }

    /// Pops a value, and stores it in the object below it.
    fn store_property(&mut self, operation: &Operation<'_>, mode: StoreMode) -> Result<()> {
        let key = self.linker.importer.import_constant(&operation.atom)?;
        self.record_use(operation, 1, |_| Use::Write);
        self.uses.add_use(operation.offset, Use::DefinedKey(key));
        let (value, object) = (self.emitter.pop(), self.emitter.peek(0));
        let instruction =
            match key.as_text().and_then(|key| self.linker.importer.heap.strings.parse_array_index(key)) {
                Some(index) => {
                    Instruction::Store { mode, object, key: self.linker.add_constant(index.into()), value }
                }
                None => Instruction::StoreField { mode, object, value, cache: self.linker.add_cache(key) },
            };
        self.emitter.emit(instruction);
        Ok(())
    }

    /// Stores with the object, key and value on top of the stack, and keeps those at `kept_indexes`.
    fn store_element(&mut self, operation: &Operation<'_>, mode: StoreMode, kept_indexes: &[usize]) {
        self.record_use(operation, 2, |_| Use::Write);
        let [object, key, value] = [2, 1, 0].map(|depth| self.emitter.peek(depth));
        self.emitter.emit(Instruction::Store { mode, object, key, value });
        self.emitter.rearrange(3, kept_indexes);
    }

    fn translate_property(&mut self, operation: &Operation<'_>) -> Result<()> {
        /// The operand of `define_method` for an enumerable method that is no accessor.
        const LITERAL_METHOD: i32 = 4;
        let Operation { name, operand, .. } = *operation;
        match name {
            "object" => self.emitter.push_result(Expression::CreateObject { slot_capacity: 0 }),
            "array_from" => {
                let items = self.emitter.pop_operands(operand as usize)?;
                self.emitter.push_result(Expression::CreateArray(items));
            }
            "regexp" => {
                let bytecode = self.find_constant(0).or_bail_out()?;
                let index = self.linker.importer.import_matcher(bytecode)?;
                self.emitter.rearrange(2, &[]);
                self.emitter.push_result(Expression::CreateRegExp(index));
            }
            "get_length" => self.load_property(operation, self.linker.intrinsics.keys.length),
            "get_field" | "get_field2" => {
                let key = self.linker.importer.import_constant(&operation.atom)?;
                if name == "get_field2" {
                    self.emitter.rearrange(1, &[0, 0]);
                }
                self.load_property(operation, key);
                self.method_keys.insert(self.emitter.count_entries(), (name == "get_field2").then_some(key));
            }
            "get_array_el" | "get_array_el2" => {
                if name == "get_array_el2" {
                    self.emitter.rearrange(2, &[0, 0, 1]);
                }
                self.record_use(operation, 1, Use::Read);
                let key = self.emitter.pop();
                self.apply_to_top(|object| Expression::GetElement(object, key));
                self.method_keys.insert(self.emitter.count_entries(), None);
            }
            "put_field" => {
                self.store_property(operation, StoreMode::Assign)?;
                self.emitter.pop();
            }
            "define_field" | "define_method" if name == "define_field" || operand == LITERAL_METHOD => {
                self.store_property(operation, StoreMode::Define)?;
                self.emitter.reserve_property();
            }
            "put_array_el" => self.store_element(operation, StoreMode::Assign, &[]),
            "define_array_el" => self.store_element(operation, StoreMode::Define, &[0, 1]),
            "define_method_computed" if operand == LITERAL_METHOD => {
                self.store_element(operation, StoreMode::Define, &[0])
            }
            "define_private_field" => self.store_element(operation, StoreMode::DefinePrivate, &[0]),
            "put_private_field" => {
                self.emitter.rearrange(2, &[1, 0]);
                self.store_element(operation, StoreMode::AssignPrivate, &[]);
            }
            "add_brand" | "check_brand" => {
                if name == "check_brand" {
                    self.emitter.rearrange(2, &[0, 1, 0, 1]);
                }
                self.apply_binary(if name == "add_brand" {
                    BinaryOperator::AddBrand
                } else {
                    BinaryOperator::CheckBrand
                });
                self.emitter.pop();
            }
            "get_super_value" => {
                let operands = self.emitter.pop_operands(3)?;
                self.emitter.push_result(Expression::GetSuperProperty(operands));
            }
            "append" => {
                self.emitter.rearrange(3, &[0, 0, 1, 2]);
                let operands = self.emitter.pop_operands(3)?;
                self.emitter.push_result(Expression::AppendSpread(operands));
            }
            "copy_data_properties" => {
                let [object, source, excluded] = [operand & 3, operand >> 2 & 7, operand >> 5 & 7]
                    .map(|depth| self.emitter.peek(depth as usize));
                self.emitter.emit(Instruction::CopyProperties { object, source, excluded });
            }
            _ => return self.translate_call(operation),
        }
        Ok(())
    }

    fn translate_call(&mut self, operation: &Operation<'_>) -> Result<()> {
        let Operation { name, operand, .. } = *operation;
        let expression = match (name, operand) {
            ("call" | "tail_call" | "call_method" | "tail_call_method" | "call_constructor", _) => {
                let argument_count = operand as usize;
                if matches!(name, "call" | "tail_call") {
                    self.push_constant(Value::UNDEFINED);
                    let indexes = Vec::from_iter([argument_count].into_iter().chain(0..argument_count));
                    self.emitter.rearrange(argument_count + 1, &indexes);
                }
                let is_construction = name == "call_constructor";
                if name.ends_with("method") {
                    let key =
                        self.method_keys.remove(&(self.emitter.count_entries() - argument_count)).flatten();
                    if let Some(key) = key.filter(|_| self.find_constant(argument_count).is_none()) {
                        self.uses.add_use(operation.offset, Use::Method(key));
                    }
                    self.emitter.rearrange(
                        argument_count + 2,
                        &Vec::from_iter([1, 0].into_iter().chain(2..argument_count + 2)),
                    );
                }
                let has_top_level_receiver = self.find_constant(argument_count).is_some_and(Value::is_object);
                self.record_use(operation, argument_count + 1, |function| Use::Call {
                    function,
                    is_construction,
                    has_top_level_receiver,
                });
                let operands = self.emitter.pop_operands(argument_count + 2)?;
                if is_construction { Expression::Construct(operands) } else { Expression::Call(operands) }
            }
            ("apply", 0 | 1) => {
                Expression::Apply { is_construction: operand == 1, operands: self.emitter.pop_operands(3)? }
            }
            ("push_this", _) => {
                self.emitter.push_result(Expression::Input(CallInput::This));
                // Sloppy code boxes any other receiver, or replaces it with the global object. Its other differences
                // are operations that have no translation, and failed writes, which bail out.
                if !self.bytecode.is_strict {
                    self.require_top(Condition::Object);
                }
                return Ok(());
            }
            ("rest", _) => Expression::Input(CallInput::RestArguments(operand as u16)),
            ("special_object", 2) => Expression::Input(CallInput::Function),
            ("special_object", 3) => Expression::Input(CallInput::NewTarget),
            ("special_object", 4) => {
                Expression::Copy(self.linker.add_constant(self.unit.home_object.or_bail_out()?))
            }
            ("check_ctor", _) => {
                self.emitter.push_result(Expression::Input(CallInput::NewTarget));
                self.require_top(Condition::Object);
                self.emitter.pop();
                return Ok(());
            }
            ("check_ctor_return", _) => {
                self.require_top(Condition::Undefined);
                Expression::Copy(self.linker.add_constant(Value::TRUE))
            }
            ("init_ctor", _) => {
                self.emitter.push_result(Expression::Input(CallInput::Function));
                self.apply_unary(UnaryOperator::GetPrototype);
                self.emitter.push_result(Expression::Input(CallInput::NewTarget));
                self.emitter.push_result(Expression::Input(CallInput::RestArguments(0)));
                Expression::Apply { is_construction: true, operands: self.emitter.pop_operands(3)? }
            }
            _ => return bail_out(),
        };
        self.emitter.push_result(expression);
        Ok(())
    }
}
