//! Removes the top-level statements of npm packages that the application cannot reach, and the getters of their exports.
//!
//! A large package relies on that: its unused parts read the time, or take longer to load than a top level may.
//! rolldown's tree shaking is no substitute, because it also rewrites the code that stays.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use oxc::allocator::Allocator;
use oxc::ast::ast::{
    BindingIdentifier, Expression, IdentifierReference, MemberExpression, ObjectProperty, Program, Statement,
};
use oxc::ast_visit::{Visit, walk};
use oxc::parser::Parser;
use oxc::semantic::{ScopeId, Scoping, SemanticBuilder, SymbolId};
use oxc::span::{GetSpan, SourceType};
use oxc::syntax::module_record::NameSpan;
use oxc_ecmascript::GlobalContext;
use oxc_ecmascript::side_effects::{MayHaveSideEffects, MayHaveSideEffectsContext, PropertyReadSideEffects};
use oxc_resolver::{ResolveOptions, Resolver};
use rolldown_common::{OutputChunk, PackageJson};
use rolldown_sourcemap::SourceMap;

use crate::conversions::may_convert_object;
use crate::namespace_objects::{match_namespace, replace_getter};
use crate::receivers::ReceiverPass;

/// rolldown's helper that restores the `name` of its first argument.
pub(crate) const NAME_HELPER: &str = "__name";

/// Returns the code and the source map of `chunk` without the unreachable statements, whose lines become empty.
/// `None` means that `chunk` stays as it is.
pub(crate) fn prune_packages(
    chunk: &OutputChunk,
    directory: &Path,
    receiver_pass: &ReceiverPass,
) -> Option<(String, Option<SourceMap>)> {
    let modules = Some(locate_package_modules(chunk, directory)).filter(|modules| !modules.is_empty())?;
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, &chunk.code, SourceType::cjs()).parse();
    let scoping = SemanticBuilder::new().build(&parsed.program).semantic.into_scoping();
    let (statements, scope_id) = get_top_level(&parsed.program).filter(|_| parsed.diagnostics.is_empty())?;
    let mut top_level = TopLevel { scoping, scope_id, optional_receivers: HashMap::new() };
    top_level.optional_receivers = top_level.list_optional_receivers(statements, receiver_pass);
    let reachable = top_level.find_reachable(statements, &modules);

    let (mut code, mut offset) = (String::new(), 0);
    for (index, statement) in statements.iter().enumerate() {
        // The text starts with the statement's comments. The first one also has the start of the bundle's function.
        let text = &chunk.code[offset..statement.span().end as usize];
        if reachable.contains(&Node::Statement(index)) || offset == 0 {
            let mut start = offset;
            for getter in match_namespace(statement).into_iter().flat_map(|(_, getters)| getters) {
                if !reachable.contains(&Node::Getter(getter.span.start)) {
                    let (range, replacement) = replace_getter(getter);
                    code.extend([&chunk.code[start..range.start], replacement]);
                    start = range.end;
                }
            }
            code.push_str(&text[start - offset..]);
        } else {
            code.extend(text.matches(['\n', '\u{2028}', '\u{2029}']));
        }
        offset += text.len();
    }
    code.push_str(&chunk.code[offset..]);

    let is_empty_line: Vec<_> = code.lines().map(str::is_empty).collect();
    let map = chunk.map.clone().map(|map| {
        let mut parts = map.into_parts();
        parts.tokens = (parts.tokens.into_iter())
            .filter(|token| is_empty_line.get(token.get_dst_line() as usize) != Some(&true))
            .collect();
        parts.token_chunks = None;
        SourceMap::from_parts(parts)
    });
    Some((code, map))
}

/// The byte range of a package's module in the bundle.
struct PackageModule {
    start: usize,
    end: usize,
    /// Whether it may be skipped if none of its names is used, which `sideEffects` of its `package.json` can allow.
    is_optional: bool,
}

/// Returns the modules under `node_modules`, in the order of their code.
fn locate_package_modules(chunk: &OutputChunk, directory: &Path) -> Vec<PackageModule> {
    let resolver = Resolver::new(ResolveOptions::default());
    let has_side_effects = |path: &Path| {
        let package =
            PackageJson::from_oxc_pkg_json(resolver.resolve(directory, path.to_str()?).ok()?.package_json()?);
        package.check_side_effects_for(path.strip_prefix(package.realpath().parent()?).ok()?.to_str()?)
    };
    let (mut modules, mut end) = (Vec::new(), 0);
    for (id, module) in chunk.modules.keys.iter().zip(&chunk.modules.values) {
        let Some(code) = module.code() else { continue };
        let Some(start) = chunk.code[end..].find(&code).map(|offset| end + offset) else { continue };
        end = start + code.len();
        let path = Path::new(id.as_str());
        if path.strip_prefix(directory).unwrap_or(path).iter().any(|part| part == "node_modules") {
            let is_optional = has_side_effects(path) == Some(false) && !may_export_imports(path);
            modules.push(PackageModule { start, end, is_optional });
        }
    }
    modules
}

/// Returns whether the module at `path` may both import and re-export another module's names. It may then set them up,
/// and their uses in the bundle do not mention it.
fn may_export_imports(path: &Path) -> bool {
    let Ok(source) = std::fs::read_to_string(path) else { return true };
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, &source, SourceType::mjs()).parse();
    let record = parsed.module_record;
    let is_imported = |name| record.import_entries.iter().any(|import| import.local_name.name == name);
    let has_import = |request: &NameSpan<'_>| {
        record.import_entries.iter().any(|import| import.module_request.name == request.name)
    };
    let re_exports = record.indirect_export_entries.iter().chain(&record.star_export_entries);
    parsed.panicked
        || re_exports.filter_map(|export| export.module_request.as_ref()).any(has_import)
        || record.local_export_entries.iter().filter_map(|export| export.local_name.name()).any(is_imported)
}

/// Returns the statements and the scope of the function that wraps the bundle. A browser's script has none.
fn get_top_level<'r, 'a>(program: &'r Program<'a>) -> Option<(&'r [Statement<'a>], ScopeId)> {
    let [Statement::ExpressionStatement(statement)] = &program.body[..] else { return None };
    let Expression::CallExpression(call) = &statement.expression else { return None };
    let Expression::FunctionExpression(function) = call.callee.without_parentheses() else { return None };
    Some((&function.body.as_ref()?.statements, function.scope_id()))
}

/// Something that is reachable or not.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Node {
    Root,
    Statement(usize),
    Module(usize),
    Symbol(SymbolId),
    /// The getter of a namespace object that starts at this offset.
    Getter(u32),
    DirectEval,
}

struct TopLevel {
    scoping: Scoping,
    scope_id: ScopeId,
    /// The statement and the getter of each member of a namespace that is called with it only as a precaution. Such a use
    /// must not make the other exports reachable, because those of a large package read the time.
    optional_receivers: HashMap<(SymbolId, String), [Node; 2]>,
}

impl TopLevel {
    fn list_optional_receivers(
        &self,
        statements: &[Statement<'_>],
        receiver_pass: &ReceiverPass,
    ) -> HashMap<(SymbolId, String), [Node; 2]> {
        let mut receivers = HashMap::new();
        for (index, statement) in statements.iter().enumerate() {
            let Some((id, getters)) = match_namespace(statement) else { continue };
            for getter in getters {
                if let Some(name) = getter.key.static_name().filter(|name| receiver_pass.is_precaution(name))
                {
                    let nodes = [Node::Statement(index), Node::Getter(getter.span.start)];
                    receivers.insert((id.symbol_id(), name.into_owned()), nodes);
                }
            }
        }
        receivers
    }

    fn list_used_names(&self, getter: &ObjectProperty<'_>) -> Vec<Node> {
        let mut names = NameCollector { top_level: self, declared: Vec::new(), used: Vec::new() };
        names.visit_expression(&getter.value);
        names.used
    }

    /// Returns what must stay of `statements`.
    fn find_reachable(&self, statements: &[Statement<'_>], modules: &[PackageModule]) -> HashSet<Node> {
        let find_module = |offset: u32| {
            let index = modules.partition_point(|module| module.end <= offset as usize);
            modules.get(index).is_some_and(|module| module.start <= offset as usize).then_some(index)
        };
        let find_owner = |symbol_id| find_module(self.scoping.symbol_span(symbol_id).start);
        let mut edges: HashMap<Node, Vec<Node>> = HashMap::new();
        for (index, statement) in statements.iter().enumerate() {
            let (node, module) = (Node::Statement(index), find_module(statement.span().start));
            let mut names = NameCollector { top_level: self, declared: Vec::new(), used: Vec::new() };
            names.visit_statement(statement);
            let NameCollector { declared, mut used, .. } = names;
            if let Some((id, getters)) = match_namespace(statement) {
                let (symbol, mut exports) = (Node::Symbol(id.symbol_id()), HashSet::new());
                edges.entry(Node::DirectEval).or_default().push(symbol);
                edges.entry(symbol).or_default().extend(module.map(Node::Module).into_iter().chain([node]));
                for getter in getters {
                    let (getter, targets) = (Node::Getter(getter.span.start), self.list_used_names(getter));
                    // A getter stays if its export does, which is always so outside a package.
                    let is_in_package =
                        |target: &Node| matches!(*target, Node::Symbol(id) if find_owner(id).is_some());
                    for source in [symbol, targets.iter().copied().find(is_in_package).unwrap_or(node)] {
                        edges.entry(source).or_default().push(getter);
                    }
                    exports.extend(targets.iter().copied());
                    edges.insert(getter, targets);
                }
                used.retain(|name| !exports.contains(name));
                edges.insert(node, used);
                continue;
            }
            let is_own_symbol = |used: &Node| matches!(*used, Node::Symbol(id) if find_owner(id) == module);
            let is_declaration =
                matches!(statement, Statement::FunctionDeclaration(_) | Statement::VariableDeclaration(_));
            let cause = match module {
                None => Some(Node::Root),
                Some(_)
                    if is_declaration
                        && !statement.may_have_side_effects(self)
                        && !may_convert_object(statement, self) =>
                {
                    None
                }
                Some(_) if let Some(id) = self.find_named_function(statement) => Some(Node::Symbol(id)),
                // A statement without a name of its own module is there for other modules, whatever the package says.
                Some(module)
                    if modules[module].is_optional
                        && (!declared.is_empty() || used.iter().any(is_own_symbol)) =>
                {
                    Some(Node::Module(module))
                }
                Some(_) => Some(Node::Root),
            };
            used.extend(module.filter(|_| !declared.is_empty()).map(Node::Module));
            edges.insert(node, used);
            for source in declared.into_iter().chain(cause).chain([Node::DirectEval]) {
                edges.entry(source).or_default().push(node);
            }
        }
        let (mut reachable, mut pending) = (HashSet::new(), vec![Node::Root]);
        while let Some(node) = pending.pop() {
            reachable.insert(node);
            pending.extend(edges.remove(&node).into_iter().flatten());
        }
        reachable
    }

    fn find_symbol(&self, identifier: &IdentifierReference<'_>) -> Option<SymbolId> {
        self.scoping.get_reference(identifier.reference_id()).symbol_id()
    }

    /// Returns the function whose `name` is restored by `statement`.
    fn find_named_function(&self, statement: &Statement<'_>) -> Option<SymbolId> {
        let Statement::ExpressionStatement(statement) = statement else { return None };
        let Expression::CallExpression(call) = &statement.expression else { return None };
        let argument = call.arguments.first().filter(|_| call.callee.is_specific_id(NAME_HELPER))?;
        self.find_symbol(argument.as_expression()?.get_identifier_reference()?)
    }
}

impl<'a> GlobalContext<'a> for TopLevel {
    fn is_global_reference(&self, reference: &IdentifierReference<'a>) -> bool {
        self.find_symbol(reference).is_none()
    }
}

impl MayHaveSideEffectsContext<'_> for TopLevel {
    fn annotations(&self) -> bool {
        true
    }

    fn manual_pure_functions(&self, callee: &Expression<'_>) -> bool {
        callee.is_specific_id(NAME_HELPER)
    }

    fn property_read_side_effects(&self) -> PropertyReadSideEffects {
        PropertyReadSideEffects::All
    }

    fn unknown_global_side_effects(&self) -> bool {
        true
    }
}

/// Lists the top-level names that one statement declares and uses.
struct NameCollector<'t> {
    top_level: &'t TopLevel,
    declared: Vec<Node>,
    used: Vec<Node>,
}

impl NameCollector<'_> {
    fn create_node(&self, symbol_id: SymbolId) -> Option<Node> {
        let TopLevel { scoping, scope_id, .. } = self.top_level;
        (scoping.symbol_scope_id(symbol_id) == *scope_id).then_some(Node::Symbol(symbol_id))
    }
}

impl<'a> Visit<'a> for NameCollector<'_> {
    fn visit_binding_identifier(&mut self, id: &BindingIdentifier<'a>) {
        self.declared.extend(self.create_node(id.symbol_id()));
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        let find_nodes = || {
            let symbol_id = self.top_level.find_symbol(member.object().get_identifier_reference()?)?;
            self.top_level.optional_receivers.get(&(symbol_id, member.static_property_name()?.to_owned()))
        };
        match find_nodes() {
            Some(nodes) => self.used.extend(nodes),
            None => walk::walk_member_expression(self, member),
        }
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        self.used.extend(match self.top_level.find_symbol(identifier) {
            Some(symbol_id) => self.create_node(symbol_id),
            None => (identifier.name == "eval").then_some(Node::DirectEval),
        });
    }
}
