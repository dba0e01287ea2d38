//! Rewrites TypeScript's enums and namespaces as the objects and functions that `tsc` emits.
//!
//! rolldown would inline enum members by their enum's name, and copy a namespace's variables. This evaluates nothing, and
//! leaves all types for rolldown to strip. It keeps every line number.

use std::collections::HashSet;

use oxc::allocator::{Allocator, Vec as ArenaVec};
use oxc::ast::ast::{
    AssignmentTargetPropertyIdentifier, BindingIdentifier, BindingProperty, Declaration,
    ExportDefaultDeclarationKind, IdentifierReference, ObjectProperty, Statement, TSEnumDeclaration,
    TSEnumMemberName, TSImportEqualsDeclaration, TSModuleBlock, TSNamespaceDeclaration,
    TSNamespaceDeclarationBody, VariableDeclaration,
};
use oxc::ast_visit::{Visit, walk};
use oxc::parser::Parser;
use oxc::semantic::{ScopeId, Scoping, SemanticBuilder, SymbolId};
use oxc::span::{GetSpan, SourceType, Span};
use string_wizard::MagicString;

/// Returns `source` without enums and namespaces that have values. `None` means that it has none, or has a syntax error.
pub(crate) fn lower_declarations(source: &str, source_type: SourceType) -> Option<MagicString<'_>> {
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, source, source_type).parse();
    if parsed.panicked || !parsed.diagnostics.is_empty() {
        return None;
    }
    let scoping = SemanticBuilder::new().build(&parsed.program).semantic.into_scoping();
    let mut name_prefix = "$ts".to_owned();
    while source.contains(&name_prefix) {
        name_prefix.push('$');
    }
    let mut lowerer = Lowerer {
        source,
        scoping: &scoping,
        name_prefix,
        output: MagicString::new(source),
        blocks: Vec::new(),
        current_block: None,
        members: HashSet::new(),
        property_symbols: HashSet::new(),
        identifiers: Vec::new(),
        shorthand_offsets: HashSet::new(),
    };
    lowerer.visit_program(&parsed.program);
    lowerer.qualify_identifiers();
    Some(lowerer.output).filter(MagicString::has_changed)
}

/// What the merged declarations of one enum or namespace share: the scope of the outermost name, and the names from there.
type ObjectPath<'a> = (ScopeId, Vec<&'a str>);

/// The body of one declaration. It becomes a function whose parameter is the enum's or namespace's object.
struct Block<'a> {
    path: ObjectPath<'a>,
    is_enum: bool,
    scope_id: ScopeId,
    parent: Option<usize>,
    parameter: String,
}

/// A name inside a block, which may stand for a property of that block or of an outer one.
struct Identifier<'a> {
    span: Span,
    name: &'a str,
    symbol_id: Option<SymbolId>,
    block: usize,
}

/// Where an enum or a namespace is declared.
#[derive(Clone, Copy)]
struct Site {
    /// The offset of its first keyword.
    start: u32,
    is_exported: bool,
    /// Whether an earlier declaration has created its object.
    is_merged: bool,
}

struct Lowerer<'a, 's, 'c> {
    source: &'s str,
    scoping: &'c Scoping,
    /// The start of generated names. It does not occur in `source`.
    name_prefix: String,
    output: MagicString<'s>,
    blocks: Vec<Block<'a>>,
    current_block: Option<usize>,
    /// Each member's object, whether it is an enum's, and its name.
    members: HashSet<(ObjectPath<'a>, bool, &'a str)>,
    /// The exported variables of namespaces, which exist only as properties.
    property_symbols: HashSet<SymbolId>,
    identifiers: Vec<Identifier<'a>>,
    /// The offsets of the identifiers that are both a key and a value, as in `{ name }`.
    shorthand_offsets: HashSet<u32>,
}

/// Returns whether `tsc` emits code for `namespace`.
fn is_instantiated(namespace: &TSNamespaceDeclaration<'_>) -> bool {
    let has_value = |statement| match split_export(statement) {
        (Some(Declaration::TSTypeAliasDeclaration(_) | Declaration::TSInterfaceDeclaration(_)), _) => false,
        (Some(Declaration::TSImportEqualsDeclaration(_)), is_exported) => is_exported,
        (Some(Declaration::TSNamespaceDeclaration(inner)), _) => is_instantiated(inner),
        _ => true,
    };
    match &namespace.body {
        TSNamespaceDeclarationBody::TSNamespaceDeclaration(inner) => is_instantiated(inner),
        TSNamespaceDeclarationBody::TSModuleBlock(block) => block.body.iter().any(has_value),
    }
}

/// Returns the declaration of `statement`, and whether that is exported.
fn split_export<'r, 'a>(statement: &'r Statement<'a>) -> (Option<&'r Declaration<'a>>, bool) {
    match statement {
        Statement::ExportDeclaration(export) => (Some(&export.declaration), true),
        _ => (statement.as_declaration(), false),
    }
}

/// Returns whether `declaration` exists at run time. An ambient `const enum` does, because nothing inlines its members.
fn has_value(declaration: &Declaration<'_>) -> bool {
    match declaration {
        Declaration::TSEnumDeclaration(inner) => !inner.declare || inner.r#const,
        Declaration::TSNamespaceDeclaration(inner) => !inner.declare && is_instantiated(inner),
        Declaration::TSImportEqualsDeclaration(inner) => inner.import_kind.is_value(),
        Declaration::ClassDeclaration(class) => !class.declare,
        _ => !declaration.is_typescript_syntax(),
    }
}

impl<'a> Lowerer<'a, '_, '_> {
    /// Replaces the bytes from `start` up to `end` with `text` and their line breaks.
    fn replace_range(&mut self, start: u32, end: u32, text: &str) {
        let line_breaks = self.source[start as usize..end as usize].matches('\n');
        let text = String::from_iter([text].into_iter().chain(line_breaks));
        let result = if start == end {
            self.output.append_left(end, text)
        } else {
            self.output.update(start, end, text)
        };
        result.expect("the edits do not overlap");
    }

    fn insert_text(&mut self, offset: u32, text: &str) {
        self.replace_range(offset, offset, text);
    }

    fn add_member(&mut self, block: usize, name: &'a str) {
        let Block { path, is_enum, .. } = &self.blocks[block];
        self.members.insert((path.clone(), *is_enum, name));
    }

    fn add_identifier(&mut self, span: Span, name: &'a str, symbol_id: Option<SymbolId>) {
        self.identifiers.extend(self.current_block.map(|block| Identifier { span, name, symbol_id, block }));
    }

    /// Adds the block of the declaration `id`. Returns its parameter, and the text before and after its function.
    fn enter_block(
        &mut self,
        id: &BindingIdentifier<'a>,
        site: Site,
        is_enum: bool,
        scope_id: ScopeId,
    ) -> [String; 3] {
        let (name, parent) = (id.name.as_str(), self.current_block);
        let owner = parent.filter(|_| site.is_exported).map(|index| &self.blocks[index]);
        let outer_scope_id = self.scoping.scope_parent_id(scope_id).expect("a block is inside the program");
        let mut path = owner.map_or((outer_scope_id, Vec::new()), |owner| owner.path.clone());
        path.1.push(name);
        let keyword = if outer_scope_id == self.scoping.root_scope_id() { "var" } else { "let" };
        let (variable, argument) = match owner {
            _ if site.is_merged => (String::new(), name.to_owned()),
            Some(owner) => (format!("let {name}; "), format!("{name} = {}.{name} ||= {{}}", owner.parameter)),
            None if site.is_exported => (format!("export var {name}; "), format!("{name} = {{}}")),
            None => (format!("{keyword} {name}; "), format!("{name} = {{}}")),
        };
        if let Some(owner) = parent.filter(|_| site.is_exported) {
            self.add_member(owner, name);
        }
        let parameter = format!("{}{}", self.name_prefix, self.blocks.len());
        self.current_block = Some(self.blocks.len());
        self.blocks.push(Block { path, is_enum, scope_id, parent, parameter: parameter.clone() });
        // Without `void`, the parenthesis would continue a previous line that has no semicolon.
        [parameter, format!("{variable}void ("), format!(")({argument});")]
    }

    /// The members become the items of an array literal, so that their commas stay valid.
    fn lower_enum(&mut self, declaration: &TSEnumDeclaration<'a>, site: Site) {
        let (body, parent, block) = (&declaration.body, self.current_block, self.blocks.len());
        let [object, opening, closing] = self.enter_block(&declaration.id, site, true, body.scope_id());
        let value = format!("{object}_value");
        self.replace_range(
            site.start,
            body.span.start + 1,
            &format!("{opening}({object}, {value} = -1) => ["),
        );
        for member in &body.members {
            let name = member.id.static_name().as_str();
            self.add_member(block, name);
            let key = match &member.id {
                TSEnumMemberName::Identifier(_) => format!("\"{name}\""),
                literal => literal.span().source_text(self.source).to_owned(),
            };
            let Some(initializer) = &member.initializer else {
                let text = format!("{object}[{object}[{key}] = ++{value}] = {key}");
                self.replace_range(member.span.start, member.span.end, &text);
                continue;
            };
            self.replace_range(
                member.span.start,
                initializer.span().start,
                &format!("{object}[{key}] = {value} = "),
            );
            self.visit_expression(initializer);
            self.insert_text(
                member.span.end,
                &format!(", typeof {value} === \"string\" || ({object}[{value}] = {key})"),
            );
        }
        self.replace_range(body.span.end - 1, body.span.end, &format!("]{closing}"));
        self.current_block = parent;
    }

    fn lower_namespace(&mut self, namespace: &TSNamespaceDeclaration<'a>, site: Site) {
        let parent = self.current_block;
        let [object, opening, closing] = self.enter_block(&namespace.id, site, false, namespace.scope_id());
        let body_start = namespace.body.span().start;
        match &namespace.body {
            TSNamespaceDeclarationBody::TSModuleBlock(block) => {
                self.replace_range(site.start, body_start, &format!("{opening}function ({object}) "));
                self.lower_statements(&block.body, self.current_block);
            }
            TSNamespaceDeclarationBody::TSNamespaceDeclaration(inner) => {
                self.replace_range(site.start, body_start, &format!("{opening}function ({object}) {{ "));
                self.lower_namespace(inner, Site { start: body_start, is_exported: true, is_merged: false });
                self.insert_text(namespace.span.end, " }");
            }
        }
        self.insert_text(namespace.span.end, &closing);
        self.current_block = parent;
    }

    /// `namespace` is the block whose own statements these are.
    fn lower_statements(&mut self, statements: &[Statement<'a>], namespace: Option<usize>) {
        let mut declared_names = HashSet::new();
        for statement in statements {
            let ((declaration, is_exported), span) = (split_export(statement), statement.span());
            if let Statement::ExportDefaultDeclaration(export) = statement {
                declared_names.extend(match &export.declaration {
                    ExportDefaultDeclarationKind::ClassDeclaration(class) => class.name(),
                    ExportDefaultDeclarationKind::FunctionDeclaration(function) => function.name(),
                    _ => None,
                });
            }
            let Some(declaration) = declaration else {
                self.visit_statement(statement);
                continue;
            };
            let is_merged =
                has_value(declaration) && declaration.id().is_some_and(|id| !declared_names.insert(id.name));
            let site = Site { start: span.start, is_exported, is_merged };
            match (declaration, namespace) {
                (Declaration::TSEnumDeclaration(inner), _) if has_value(declaration) => {
                    self.lower_enum(inner, site)
                }
                (Declaration::TSNamespaceDeclaration(inner), _) if has_value(declaration) => {
                    self.lower_namespace(inner, site)
                }
                (_, Some(block)) if !has_value(declaration) => {
                    if is_exported && declaration.declare() {
                        self.export_names(declaration, block);
                    }
                    self.replace_range(span.start, span.end, ";");
                }
                (Declaration::TSImportEqualsDeclaration(alias), Some(block)) => {
                    self.lower_alias(alias, site, block)
                }
                (Declaration::VariableDeclaration(variables), Some(block)) if is_exported => {
                    self.export_names(declaration, block);
                    self.lower_variables(variables, site);
                }
                (_, Some(block)) if is_exported && let Some(id) = declaration.id() => {
                    self.add_member(block, id.name.as_str());
                    self.replace_range(span.start, span.start + "export".len() as u32, "");
                    self.visit_declaration(declaration);
                    self.insert_text(
                        span.end,
                        &format!(" {}.{1} = {1};", self.blocks[block].parameter, id.name),
                    );
                }
                // The variable of a lowered declaration cannot merge with an ambient one.
                (Declaration::TSEnumDeclaration(_) | Declaration::TSNamespaceDeclaration(_), None)
                    if declaration.declare()
                        && declaration.id().is_some_and(|id| self.is_merged_with_value(id)) =>
                {
                    self.replace_range(span.start, span.end, ";")
                }
                _ => self.visit_declaration(declaration),
            }
        }
    }

    fn is_merged_with_value(&self, id: &BindingIdentifier<'a>) -> bool {
        let declarations = id.symbol_id.get().map_or(&[][..], |id| self.scoping.symbol_redeclarations(id));
        declarations.iter().any(|other| other.flags.is_value() && !other.flags.is_ambient())
    }

    /// Makes the names of `declaration` stand for properties of the namespace `block`.
    fn export_names(&mut self, declaration: &Declaration<'a>, block: usize) {
        let ids = match declaration {
            Declaration::VariableDeclaration(variables) => variables
                .declarations
                .iter()
                .flat_map(|variable| variable.id.get_binding_identifiers())
                .collect(),
            Declaration::TSTypeAliasDeclaration(_) | Declaration::TSInterfaceDeclaration(_) => Vec::new(),
            _ => Vec::from_iter(declaration.id()),
        };
        for id in ids {
            self.add_member(block, id.name.as_str());
            self.property_symbols.insert(id.symbol_id());
        }
    }

    /// Turns a namespace's exported variables into assignments.
    fn lower_variables(&mut self, variables: &VariableDeclaration<'a>, site: Site) {
        let [first, last] = [variables.declarations.first(), variables.declarations.last()]
            .map(|variable| variable.expect("a declaration has a variable").span);
        self.replace_range(site.start, first.start, "void (");
        for variable in &variables.declarations {
            let Some(initializer) = &variable.init else {
                self.replace_range(variable.span.start, variable.span.end, "0");
                continue;
            };
            self.visit_binding_pattern(&variable.id);
            self.replace_range(variable.id.span().end, initializer.span().start, " = ");
            self.visit_expression(initializer);
        }
        self.insert_text(last.end, ");");
    }

    /// Lowers `import name = A.B` in the namespace `block`. An alias that no code uses may be a type's.
    fn lower_alias(&mut self, alias: &TSImportEqualsDeclaration<'a>, site: Site, block: usize) {
        let (name, target) = (alias.id.name.as_str(), &alias.module_reference);
        let text = if site.is_exported {
            self.add_member(block, name);
            self.property_symbols.insert(alias.id.symbol_id());
            format!("{}.{name} = ", self.blocks[block].parameter)
        } else if self
            .scoping
            .get_resolved_references(alias.id.symbol_id())
            .any(|reference| reference.is_value())
        {
            format!("var {name} = ")
        } else {
            return self.replace_range(site.start, alias.span.end, ";");
        };
        self.replace_range(site.start, target.span().start, &text);
        self.visit_ts_module_reference(target);
        self.insert_text(target.span().end, ";");
    }

    /// Returns the block of whose object `identifier` is a property.
    fn find_owner(&self, identifier: &Identifier<'a>) -> Option<&Block<'a>> {
        let symbol_scope_id = identifier.symbol_id.map(|id| self.scoping.symbol_scope_id(id));
        let mut block = &self.blocks[identifier.block];
        loop {
            if symbol_scope_id == Some(block.scope_id) {
                let is_property = block.is_enum || self.property_symbols.contains(&identifier.symbol_id?);
                return is_property.then_some(block);
            }
            if symbol_scope_id
                .is_some_and(|id| self.scoping.scope_ancestors(id).any(|id| id == block.scope_id))
            {
                return None;
            }
            if self.members.contains(&(block.path.clone(), block.is_enum, identifier.name)) {
                return Some(block);
            }
            block = &self.blocks[block.parent?];
        }
    }

    /// It runs last, because a name may be a member of a later declaration.
    fn qualify_identifiers(&mut self) {
        for identifier in std::mem::take(&mut self.identifiers) {
            let Some(Block { parameter, .. }) = self.find_owner(&identifier) else { continue };
            let Identifier { span, name, .. } = identifier;
            let key = if self.shorthand_offsets.contains(&span.start) {
                format!("{name}: ")
            } else {
                String::new()
            };
            self.replace_range(span.start, span.end, &format!("{key}{parameter}.{name}"));
        }
    }
}

impl<'a> Visit<'a> for Lowerer<'a, '_, '_> {
    fn visit_statements(&mut self, statements: &ArenaVec<'a, Statement<'a>>) {
        self.lower_statements(statements, None);
    }

    /// Only an enum without a value gets here. Its members are removed, so that rolldown has nothing to inline.
    fn visit_ts_enum_declaration(&mut self, declaration: &TSEnumDeclaration<'a>) {
        self.replace_range(declaration.body.span.start, declaration.body.span.end, "{}");
    }

    fn visit_ts_module_block(&mut self, block: &TSModuleBlock<'a>) {
        // The block is ambient or has only types, so nothing in it is lowered.
        block.body.iter().for_each(|statement| self.visit_statement(statement));
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        let reference = self.scoping.get_reference(identifier.reference_id());
        if reference.is_value() {
            self.add_identifier(identifier.span, identifier.name.as_str(), reference.symbol_id());
        }
    }

    fn visit_binding_identifier(&mut self, id: &BindingIdentifier<'a>) {
        if let Some(symbol_id) = id.symbol_id.get().filter(|id| self.property_symbols.contains(id)) {
            self.add_identifier(id.span, id.name.as_str(), Some(symbol_id));
        }
    }

    fn visit_object_property(&mut self, property: &ObjectProperty<'a>) {
        self.shorthand_offsets.extend(property.shorthand.then_some(property.span.start));
        walk::walk_object_property(self, property);
    }

    fn visit_binding_property(&mut self, property: &BindingProperty<'a>) {
        self.shorthand_offsets.extend(property.shorthand.then_some(property.span.start));
        walk::walk_binding_property(self, property);
    }

    fn visit_assignment_target_property_identifier(
        &mut self,
        property: &AssignmentTargetPropertyIdentifier<'a>,
    ) {
        self.shorthand_offsets.insert(property.span.start);
        walk::walk_assignment_target_property_identifier(self, property);
    }
}
