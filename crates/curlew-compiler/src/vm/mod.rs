//! The interpreter of the IR: one running entry point, its calls, and the loop over a function's instructions.

pub(crate) mod conversion;
mod generators;
pub(crate) mod iteration;
pub(crate) mod operators;
pub(crate) mod reading;
pub(crate) mod writing;

use crate::Program;
use crate::builtins::BUILTINS;
use crate::exit::{Exit, OrBailOut, Result, bail_out, require};
use crate::heap::{Class, HashTable, Heap, Layout, ShapeId, truncate_arena};
use crate::host::Host;
use crate::intrinsics::{InitialShapes, Keys};
use crate::ir::{CallInput, Condition, Expression, Function, FunctionId, Instruction, Operands, Register};
use crate::matcher::MatchState;
use crate::value::{ObjectId, Text, Value};

/// These limits keep a call far below the stack size at which QuickJS would stop it.
const MAX_CALL_DEPTH: usize = 100;
const MAX_STACK_VALUES: usize = 1 << 14;
/// The work between two readings of the clock: about 0.1 ms.
pub(crate) const WORK_PER_CLOCK_CHECK: usize = 1 << 15;

/// An inline cache: what an instruction last found out about its property.
#[derive(Clone, Copy)]
pub(crate) struct Cache {
    key: Value,
    shape: ShapeId,
    action: CachedAction,
}

#[derive(Clone, Copy)]
enum CachedAction {
    LookUp,
    ReadSlot(u32),
    ReadConstant(Value),
    CallGetter(Value),
    WriteSlot { index: u32, next_shape: ShapeId },
}

/// The memory that one thread's calls reuse.
pub(crate) struct Memory {
    pub(crate) heap: Heap,
    registers: Vec<Value>,
    caches: Vec<Cache>,
    /// Whether each function is running.
    active_flags: Vec<bool>,
    scratch: Scratch,
}

#[derive(Default)]
pub(crate) struct Scratch {
    /// The arguments of the running calls, and the windows that recursive calls have saved.
    pub(crate) stack: Vec<Value>,
    pub(crate) text: Vec<u8>,
    pub(crate) indexes: Vec<u32>,
    pub(crate) match_state: MatchState,
    /// The objects that `JSON.stringify` is inside.
    pub(crate) json_ancestors: Vec<ObjectId>,
}

impl Memory {
    pub(crate) fn new(program: &Program, heap: Heap) -> Self {
        let create_cache =
            |key: &Value| Cache { key: *key, shape: ShapeId::default(), action: CachedAction::LookUp };
        Self {
            heap,
            registers: program.code.registers.clone(),
            caches: program.code.cache_keys.iter().map(create_cache).collect(),
            active_flags: vec![false; program.code.functions.len()],
            scratch: Scratch::default(),
        }
    }

    /// Returns to the state that the top level left.
    pub(crate) fn reset(&mut self, program: &Program) {
        self.heap.reset();
        for register in &program.code.variable_registers {
            self.registers[*register as usize] = program.code.registers[*register as usize];
        }
        truncate_arena(&mut self.scratch.stack, 0);
        truncate_arena(&mut self.scratch.text, 0);
        truncate_arena(&mut self.scratch.indexes, 0);
        self.scratch.match_state.release_memory();
    }
}

/// A call of a function. Its arguments are on the stack.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub(crate) function: Value,
    pub(crate) this: Value,
    /// It is undefined unless this is a construction.
    pub(crate) new_target: Value,
    pub(crate) first_argument: usize,
    pub(crate) argument_count: usize,
}

pub(crate) struct Vm<'a, 't> {
    pub(crate) program: &'a Program,
    pub(crate) keys: &'a Keys,
    pub(crate) shapes: &'a InitialShapes,
    pub(crate) heap: &'a mut Heap,
    pub(crate) scratch: &'a mut Scratch,
    pub(crate) host: Host<'a, 't>,
    /// The value of the last [`Exit::Thrown`].
    pub(crate) exception: Value,
    registers: &'a mut [Value],
    caches: &'a mut [Cache],
    active_flags: &'a mut [bool],
    call_depth: usize,
    /// The registers of the running functions.
    window_size: usize,
    next_clock_check: usize,
}

impl<'a, 't> Vm<'a, 't> {
    pub(crate) fn new(program: &'a Program, memory: &'a mut Memory, host: Host<'a, 't>) -> Self {
        let Memory { heap, registers, caches, active_flags, scratch } = memory;
        Self {
            program,
            keys: &program.intrinsics.keys,
            shapes: &program.intrinsics.shapes,
            heap,
            scratch,
            host,
            exception: Value::UNDEFINED,
            registers,
            caches,
            active_flags,
            call_depth: 0,
            window_size: 0,
            next_clock_check: WORK_PER_CLOCK_CHECK,
        }
    }

    /// Counts `work` against the call's budget and its deadline.
    #[inline(always)]
    pub(crate) fn charge_work(&mut self, work: usize) -> Result<()> {
        let total_work = self.heap.charge_work(work)?;
        if total_work < self.next_clock_check {
            return Ok(());
        }
        self.next_clock_check = total_work + WORK_PER_CLOCK_CHECK;
        require(!(self.host.invocation.is_overdue)())
    }

    pub(crate) fn get_all_arguments(&self, call: &Call) -> &[Value] {
        &self.scratch.stack[call.first_argument..][..call.argument_count]
    }

    #[inline(always)]
    pub(crate) fn get_argument(&self, call: &Call, index: usize) -> Value {
        if index < call.argument_count {
            self.scratch.stack[call.first_argument + index]
        } else {
            Value::UNDEFINED
        }
    }

    #[inline(always)]
    pub(crate) fn get_arguments<const COUNT: usize>(&self, call: &Call) -> [Value; COUNT] {
        std::array::from_fn(|index| self.get_argument(call, index))
    }

    pub(crate) fn create_string(&mut self, text: impl AsRef<[u8]>) -> Result {
        self.heap.strings.create_text(text).map(Value::from)
    }

    /// Returns the string of the UTF-8 bytes that `write` appends.
    pub(crate) fn build_string(
        &mut self,
        write: impl FnOnce(&mut Self, &mut Vec<u8>) -> Result<()>,
    ) -> Result {
        let mut bytes = std::mem::take(&mut self.scratch.text);
        bytes.clear();
        let result = write(self, &mut bytes).and_then(|()| self.create_string(&bytes));
        self.scratch.text = bytes;
        result
    }

    /// Appends `text` to the output of [`Self::build_string`].
    pub(crate) fn append_text(&mut self, text: Text, output: &mut Vec<u8>) -> Result<()> {
        require(output.len() + text.count_bytes() <= Text::MAX_END)?;
        output.extend_from_slice(self.heap.strings.get_bytes(text));
        self.charge_work(2)
    }

    pub(crate) fn create_array(&mut self, values: &[Value]) -> Result {
        let items = self.heap.allocate_items(values.len())?;
        self.heap.get_values_mut(items).copy_from_slice(values);
        self.heap.create_instance(Class::Array(items), self.shapes.array, &[])
    }

    /// Returns the array of the arguments from `first_index` on.
    pub(crate) fn collect_arguments(&mut self, call: &Call, first_index: usize) -> Result {
        let items = self.heap.allocate_items(call.argument_count.saturating_sub(first_index))?;
        let end = call.first_argument + call.argument_count;
        self.heap
            .get_values_mut(items)
            .copy_from_slice(&self.scratch.stack[end - items.length as usize..end]);
        self.heap.create_instance(Class::Array(items), self.shapes.array, &[])
    }

    /// Returns an empty dictionary with `shape`, and its table.
    pub(crate) fn create_dictionary(&mut self, shape: ShapeId) -> Result<(Value, HashTable)> {
        let table = HashTable::new(self.heap)?;
        Ok((self.heap.create_instance(Class::Dictionary(table), shape, &[])?, table))
    }

    /// Returns the object that a constructor initializes.
    pub(crate) fn create_this(&mut self, class: Class, new_target: Value) -> Result {
        let prototype = reading::get_property(self, new_target, self.keys.prototype)?;
        require(
            self.heap.is_sealed(prototype.require_object()?)
                && matches!(self.heap.get_class(prototype), Some(Class::Plain)),
        )?;
        let shape = self.heap.shapes.intern_shape(Layout::Extensible, prototype, Vec::new())?;
        self.heap.create_object(class, shape, 4).map(Value::from)
    }

    pub(crate) fn call(&mut self, function: Value, this: Value, arguments: &[Value]) -> Result {
        let first_argument = self.scratch.stack.len();
        self.scratch.stack.extend_from_slice(arguments);
        self.call_from_stack(function, this, false, first_argument)
    }

    /// Calls with the items of `array`. `receiver` is `this`, or the `new.target` of a construction.
    pub(crate) fn apply(
        &mut self,
        function: Value,
        receiver: Value,
        is_construction: bool,
        array: Value,
    ) -> Result {
        let first_argument = self.scratch.stack.len();
        self.scratch.stack.extend_from_slice(self.heap.get_values(self.heap.get_items(array)?));
        self.call_from_stack(function, receiver, is_construction, first_argument)
    }

    /// Calls with the values on the stack from `first_argument` on, and pops them.
    #[inline(always)]
    pub(crate) fn call_from_stack(
        &mut self,
        function: Value,
        receiver: Value,
        is_construction: bool,
        first_argument: usize,
    ) -> Result {
        let argument_count = self.scratch.stack.len() - first_argument;
        let call =
            Call { function, this: receiver, new_target: Value::UNDEFINED, first_argument, argument_count };
        let result = self.run_nested(
            #[inline(always)]
            |vm| match is_construction {
                true => vm.construct(Call { this: Value::UNDEFINED, new_target: receiver, ..call }),
                false => vm.dispatch_call(&call),
            },
        );
        self.scratch.stack.truncate(first_argument);
        result
    }

    #[inline(always)]
    pub(crate) fn run_nested<T>(&mut self, run: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        require(
            self.call_depth < MAX_CALL_DEPTH
                && self.scratch.stack.len() + self.window_size <= MAX_STACK_VALUES,
        )?;
        self.call_depth += 1;
        let result = run(self);
        self.call_depth -= 1;
        result
    }

    #[inline(always)]
    fn dispatch_call(&mut self, call: &Call) -> Result {
        match self.heap.get_class(call.function) {
            Some(Class::Function { id, captures }) => self.run_function(id, captures, call),
            Some(Class::Builtin(id)) => {
                self.charge_work(4 + call.argument_count)?;
                (BUILTINS[id.0 as usize].run)(self, call)
            }
            _ => self.call_bound_function(call),
        }
    }

    #[inline(never)]
    fn call_bound_function(&mut self, call: &Call) -> Result {
        let Some(Class::Bound(items)) = self.heap.get_class(call.function) else { return bail_out() };
        let &[function, this, ref bound_arguments @ ..] = self.heap.get_values(items) else {
            return bail_out();
        };
        let first_argument = self.scratch.stack.len();
        self.scratch.stack.extend_from_slice(bound_arguments);
        self.scratch.stack.extend_from_within(call.first_argument..call.first_argument + call.argument_count);
        self.call_from_stack(function, this, false, first_argument)
    }

    #[inline(never)]
    fn construct(&mut self, mut call: Call) -> Result {
        let (function, new_target) = (call.function.require_object()?, call.new_target.require_object()?);
        require(
            self.heap.get_object(function).is_constructor && self.heap.get_object(new_target).is_constructor,
        )?;
        let Class::Function { id, captures } = self.heap.get_object(function).class else {
            return (BUILTINS[self.program.constructors.get(&function).or_bail_out()?.0 as usize].run)(
                self, &call,
            );
        };
        if !self.program.code.functions[id.0 as usize].is_derived_constructor {
            call.this = self.create_this(Class::Plain, call.new_target)?;
        }
        self.run_function(id, captures, &call)
            .map(|result| if result.is_object() { result } else { call.this })
    }

    #[inline(always)]
    fn run_function(&mut self, id: FunctionId, captures: u32, call: &Call) -> Result {
        let function = &self.program.code.functions[id.0 as usize];
        if function.is_generator {
            self.start_generator(id, captures, call)
        } else {
            self.run_frame(id, captures, call, None)
        }
    }

    #[inline(never)]
    fn start_generator(&mut self, id: FunctionId, captures: u32, call: &Call) -> Result {
        let function = &self.program.code.functions[id.0 as usize];
        let frame = self.heap.allocate_slots(2 + function.window.len(), Value::from_index(0))?;
        self.heap.set_slot(frame + 1, Value::from_index(captures));
        self.run_frame(id, captures, call, Some(frame))?;
        self.heap.create_instance(Class::Generator { id, frame }, self.shapes.generator, &[])
    }

    fn resume_generator(&mut self, id: FunctionId, frame: u32) -> Result<Option<Value>> {
        // A generator has read the inputs of its call before it is first suspended.
        let (function, first_argument) =
            (&self.program.code.functions[id.0 as usize], self.scratch.stack.len());
        let call = Call {
            function: Value::UNDEFINED,
            this: Value::UNDEFINED,
            new_target: Value::UNDEFINED,
            first_argument,
            argument_count: 0,
        };
        let result = self.run_frame(id, self.heap.get_slot(frame + 1).to_index(), &call, Some(frame))?;
        match function.instructions[self.heap.get_slot(frame).to_index() as usize - 1] {
            Instruction::Yield(_) => Ok(Some(result)),
            _ => require(result.is_undefined()).map(|()| None),
        }
    }

    /// Runs `function` until it returns or yields. A generator has the `frame` of [`Class::Generator`].
    #[inline(never)]
    fn run_frame(&mut self, id: FunctionId, captures: u32, call: &Call, frame: Option<u32>) -> Result {
        let function = &self.program.code.functions[id.0 as usize];
        self.charge_work(function.instructions.len() + function.variable_count)?;
        let (window, stack) = (&mut self.registers[function.window.clone()], &mut self.scratch.stack);
        let (was_active, saved_start) =
            (std::mem::replace(&mut self.active_flags[id.0 as usize], true), stack.len());
        if was_active {
            stack.extend_from_slice(window);
        }
        let arguments = &stack[call.first_argument..][..call.argument_count.min(function.parameter_count)];
        for (index, register) in window[..function.variable_count].iter_mut().enumerate() {
            *register = arguments.get(index).copied().unwrap_or(Value::UNDEFINED);
        }
        let mut index = frame.map_or(0, |frame| self.heap.get_slot(frame).to_index() as usize);
        if let Some(frame) = frame.filter(|_| index > 0) {
            window
                .iter_mut()
                .zip(frame + 2..)
                .for_each(|(register, slot)| *register = self.heap.get_slot(slot));
        }
        self.window_size += function.window.len();
        let result = loop {
            let result = self.run_instructions(function, captures, call, &mut index);
            let Err(Exit::Thrown) = result else { break result };
            let handler = function.handlers.iter().rfind(|handler| (handler.start as usize) < index);
            let Some((target, register)) = handler.and_then(|handler| handler.block) else { break result };
            if let Err(exit) = self.charge_work(function.instructions.len()) {
                break Err(exit);
            }
            (index, self.registers[register as usize]) = (target as usize, self.exception);
        };
        if let Some(frame) = frame {
            self.heap.set_slot(frame, Value::from_index(index as u32));
            function
                .window
                .clone()
                .zip(frame + 2..)
                .for_each(|(register, slot)| self.heap.set_slot(slot, self.registers[register]));
        }
        self.window_size -= function.window.len();
        self.active_flags[id.0 as usize] = was_active;
        if was_active && !matches!(result, Err(Exit::BailOut(_))) {
            self.registers[function.window.clone()].copy_from_slice(&self.scratch.stack[saved_start..]);
            self.scratch.stack.truncate(saved_start);
        }
        result
    }

    #[inline(always)]
    fn read(&self, register: Register) -> Value {
        self.registers[register as usize]
    }

    fn read_operands<const COUNT: usize>(&self, function: &Function, operands: Operands) -> [Value; COUNT] {
        std::array::from_fn(|index| self.read(function.get_operands(operands)[index]))
    }

    /// Runs from the instruction at `index`, and leaves `index` after the last one that ran.
    #[inline(always)]
    fn run_instructions(
        &mut self,
        function: &Function,
        captures: u32,
        call: &Call,
        index: &mut usize,
    ) -> Result {
        loop {
            *index += 1;
            let target = match function.instructions[*index - 1] {
                Instruction::Assign(register, ref expression) => {
                    self.registers[register as usize] =
                        self.evaluate(expression, function, captures, call)?;
                    continue;
                }
                Instruction::StoreField { mode, object, value, cache } => {
                    writing::store_field(self, mode, self.read(object), self.read(value), cache)?;
                    continue;
                }
                Instruction::Jump(target) => target,
                Instruction::Branch { expected, condition, target } => {
                    if self.heap.is_truthy(self.read(condition)) != expected {
                        continue;
                    }
                    target
                }
                Instruction::JumpAndLink { link, target } => {
                    self.registers[link as usize] = Value::from_index(*index as u32);
                    target
                }
                Instruction::JumpIndirect(link) => self.read(link).to_index(),
                Instruction::Return(value) | Instruction::Yield(value) => return Ok(self.read(value)),
                ref instruction => {
                    self.run_statement(instruction)?;
                    continue;
                }
            } as usize;
            if target < *index {
                self.charge_work(*index - target)?;
            }
            *index = target;
        }
    }

    #[inline(always)]
    fn run_statement(&mut self, instruction: &Instruction) -> Result<()> {
        match *instruction {
            Instruction::Require(condition, value) => require(match condition {
                Condition::Initialized => self.read(value) != Value::UNINITIALIZED,
                Condition::Uninitialized => self.read(value) == Value::UNINITIALIZED,
                Condition::Object => self.read(value).is_object(),
                Condition::Undefined => self.read(value).is_undefined(),
            }),
            Instruction::StoreCell { cell, value } => {
                self.heap.set_slot(self.read(cell).to_index(), self.read(value));
                Ok(())
            }
            Instruction::Store { mode, object, key, value } => {
                writing::store_element(self, mode, self.read(object), self.read(key), self.read(value))
            }
            Instruction::CopyProperties { object, source, excluded } => {
                writing::spread_properties(self, self.read(object), self.read(source), self.read(excluded))
            }
            Instruction::Advance { is_for_in, iterator, value, is_done } => {
                let advance = if is_for_in { iteration::read_next_key } else { iteration::read_next_value };
                let next = advance(self, self.read(iterator))?;
                self.registers[value as usize] = next.unwrap_or(Value::UNDEFINED);
                self.registers[is_done as usize] = next.is_none().into();
                Ok(())
            }
            Instruction::Throw(value) => {
                self.exception = self.read(value);
                Err(Exit::Thrown)
            }
            _ => bail_out(),
        }
    }

    #[inline(always)]
    fn evaluate(
        &mut self,
        expression: &Expression,
        function: &Function,
        captures: u32,
        call: &Call,
    ) -> Result {
        match *expression {
            Expression::Copy(value) => Ok(self.read(value)),
            Expression::Input(CallInput::This) => Ok(call.this),
            Expression::Input(CallInput::NewTarget) => Ok(call.new_target),
            Expression::Input(CallInput::Function) => Ok(call.function),
            Expression::Input(CallInput::RestArguments(index)) => self.collect_arguments(call, index.into()),
            Expression::Not(value) => Ok((!self.heap.is_truthy(self.read(value))).into()),
            Expression::IsNullish(value) => Ok(self.read(value).is_nullish().into()),
            Expression::Unary(operator, value) => operators::apply_unary(self, operator, self.read(value)),
            Expression::Binary(operator, left, right) => {
                operators::apply_binary(self, operator, self.read(left), self.read(right))
            }
            Expression::StrictlyEqual { is_negated, left, right } => {
                Ok((self.heap.is_strictly_equal(self.read(left), self.read(right)) != is_negated).into())
            }
            Expression::CreateCell(value) => {
                self.heap.allocate_slots(1, self.read(value)).map(Value::from_index)
            }
            Expression::LoadCell(cell) => Ok(self.heap.get_slot(self.read(cell).to_index())),
            Expression::GetCapturedCell(index) => Ok(self.heap.get_slot(captures + index)),
            Expression::CreateObject { slot_capacity } => {
                self.heap.create_object(Class::Plain, self.shapes.object, slot_capacity).map(Value::from)
            }
            Expression::CreateClosure(_, operands) | Expression::CreateArray(operands) => {
                let items = self.heap.allocate_items(operands.count.into())?;
                for (slot, register) in
                    self.heap.get_values_mut(items).iter_mut().zip(function.get_operands(operands))
                {
                    *slot = self.registers[*register as usize];
                }
                let (class, shape) = match *expression {
                    Expression::CreateClosure(id, _) => {
                        let is_generator = self.program.code.functions[id.0 as usize].is_generator;
                        (
                            Class::Function { id, captures: items.start },
                            if is_generator { self.shapes.opaque } else { self.shapes.function },
                        )
                    }
                    _ => (Class::Array(items), self.shapes.array),
                };
                self.heap.create_object(class, shape, 0).map(Value::from)
            }
            Expression::CreateRegExp(index) => {
                self.heap.create_instance(Class::RegExp { index, last_index: 0 }, self.shapes.regexp, &[])
            }
            Expression::GetField(object, cache) => reading::get_field(self, self.read(object), cache),
            Expression::GetLength(object, cache) => {
                match reading::find_length(self.heap, self.read(object)) {
                    Some(length) => Ok(length.into()),
                    None => reading::get_field(self, self.read(object), cache),
                }
            }
            Expression::GetElement(object, key) => {
                reading::get_element(self, self.read(object), self.read(key))
            }
            Expression::Call(operands) | Expression::Construct(operands) => {
                let [callee, receiver, arguments @ ..] = function.get_operands(operands) else {
                    return bail_out();
                };
                let first_argument = self.scratch.stack.len();
                self.scratch
                    .stack
                    .extend(arguments.iter().map(|register| self.registers[*register as usize]));
                let is_construction = matches!(expression, Expression::Construct(_));
                self.call_from_stack(
                    self.read(*callee),
                    self.read(*receiver),
                    is_construction,
                    first_argument,
                )
            }
            Expression::Apply { is_construction, operands } => {
                let [callee, receiver, arguments] = self.read_operands(function, operands);
                self.apply(callee, receiver, is_construction, arguments)
            }
            Expression::GetSuperProperty(operands) => {
                let [this, prototype, key] = self.read_operands(function, operands);
                require(key.as_text().is_some() && prototype.is_object())?;
                reading::get_property_for(self, prototype, key, this)
            }
            Expression::AppendSpread(operands) => {
                let [array, length, iterable] = self.read_operands(function, operands);
                require(length == self.heap.count_items(array)?.into())?;
                iteration::append_values(self, array, iterable)?;
                self.heap.count_items(array).map(Value::from)
            }
        }
    }
}
