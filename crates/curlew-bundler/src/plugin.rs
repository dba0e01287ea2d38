//! The hooks into rolldown: they resolve aliases and the embedded `@curlew/server`, and prepare each module.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use oxc::span::SourceType;
use rolldown::ModuleType;
use rolldown::plugin::{
    HookLoadArgs, HookLoadOutput, HookLoadReturn, HookResolveIdArgs, HookResolveIdOutput,
    HookResolveIdReturn, HookTransformArgs, HookTransformAstArgs, HookTransformAstReturn,
    HookTransformOutput, HookTransformReturn, HookUsage, Plugin, PluginContext, SharedLoadPluginContext,
    SharedTransformPluginContext,
};
use rolldown_common::RUNTIME_MODULE_KEY;
use string_wizard::{Hires, SourceMapOptions};

use crate::commonjs::adapt_commonjs_module;
use crate::intl_calls::guard_intl_calls;
use crate::lowering::lower_declarations;
use crate::normalization::normalize_program;
use crate::packages::load_adapted_package;
use crate::receivers::{ReceiverPass, declares_namespace};

macro_rules! embed_modules {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../../sdk/server/src/", $name, ".ts")))),*]
    };
}

/// The name and source text of each module of `@curlew/server`.
const SERVER_MODULES: &[(&str, &str)] = embed_modules!(
    "context",
    "declarations",
    "entry",
    "errors",
    "http",
    "index",
    "integrations",
    "link",
    "manifest",
    "options",
    "publish",
    "testing",
    "testing-app",
    "testing-application-entry",
    "testing-entry",
    "testing-expect",
    "testing-http",
    "testing-registry",
    "types"
);

/// Texts of rolldown's runtime module, and their replacements.
const RUNTIME_EDITS: [(&str, &str); 3] = [
    // Its `require` returns the partial exports of a module that has thrown. Node runs that module again.
    (
        "mod || (cb((mod = { exports: {} }).exports, mod), cb = null)",
        "mod || (() => { try { cb((mod = { exports: {} }).exports, mod); cb = null; } finally { if (cb) mod = null; } })()",
    ),
    // A namespace has no prototype. That of a CommonJS module keeps any other, from which named imports can be read.
    ("let target = {};", "let target = __create(null);"),
    (
        "mod != null ? __create(__getProtoOf(mod)) : {}",
        "__create(Object(mod) !== mod || [Object.prototype, Function.prototype].includes(__getProtoOf(mod)) ? null : __getProtoOf(mod))",
    ),
];

/// A rolldown plugin that maps import specifiers to module ids, and loads the embedded modules.
#[derive(Clone, Debug)]
pub(crate) struct AliasPlugin {
    /// Pairs of a specifier and its module id.
    pub(crate) aliases: Vec<(String, String)>,
    /// The start of the embedded modules' ids. It is under the entry's directory, because rolldown makes
    /// source map paths by relating each id to that directory.
    pub(crate) embedded_prefix: String,
    pub(crate) receiver_pass: ReceiverPass,
    /// Whether the bundle runs in the interpreter. A browser has all of `Intl`, and no sloppy mode inside a module.
    pub(crate) targets_interpreter: bool,
    /// Set when a module outside `@curlew/server` gives a name to a namespace.
    pub(crate) has_namespace: Arc<AtomicBool>,
}

impl AliasPlugin {
    /// Returns the id of the module `name` of `@curlew/server`.
    pub(crate) fn format_embedded_id(&self, name: &str) -> String {
        format!("{}{name}.ts", self.embedded_prefix)
    }
}

/// Returns the text after the byte-order mark of the JSON module `id`, if it has one. rolldown refuses that mark.
fn load_json_with_byte_order_mark(id: &str) -> Option<String> {
    let text = id.ends_with(".json").then(|| std::fs::read_to_string(id))?.ok()?;
    text.strip_prefix('\u{feff}').map(str::to_owned)
}

impl Plugin for AliasPlugin {
    fn name(&self) -> Cow<'static, str> {
        "curlew".into()
    }

    async fn resolve_id(&self, _: &PluginContext, args: &HookResolveIdArgs<'_>) -> HookResolveIdReturn {
        let is_embedded = args.importer.unwrap_or(args.specifier).starts_with(&self.embedded_prefix);
        let id = match self.aliases.iter().find(|(specifier, _)| specifier == args.specifier) {
            Some((_, id)) => id.clone(),
            None if is_embedded && args.is_entry => args.specifier.to_owned(),
            None if is_embedded => {
                self.format_embedded_id(args.specifier.trim_start_matches("./").trim_end_matches(".js"))
            }
            None => return Ok(None),
        };
        Ok(Some(HookResolveIdOutput::from_id(id)))
    }

    async fn load(&self, context: SharedLoadPluginContext, args: &HookLoadArgs<'_>) -> HookLoadReturn {
        if let Some(code) = load_adapted_package(args.id)?.or_else(|| load_json_with_byte_order_mark(args.id))
        {
            context.add_watch_file(args.id);
            return Ok(Some(HookLoadOutput { code: code.into(), ..Default::default() }));
        }
        let module = SERVER_MODULES.iter().find(|(name, _)| self.format_embedded_id(name) == args.id);
        Ok(module.map(|&(_, code)| HookLoadOutput {
            code: code.into(),
            module_type: Some(ModuleType::Ts),
            ..Default::default()
        }))
    }

    async fn transform(
        &self,
        _: SharedTransformPluginContext,
        args: &HookTransformArgs<'_>,
    ) -> HookTransformReturn {
        let output = match args.module_type {
            ModuleType::Ts => lower_declarations(args.code, SourceType::ts()),
            ModuleType::Tsx => lower_declarations(args.code, SourceType::tsx()),
            _ if args.id == RUNTIME_MODULE_KEY => {
                let code = RUNTIME_EDITS
                    .iter()
                    .fold(args.code.to_string(), |code, (text, replacement)| code.replace(text, replacement));
                return Ok(Some(HookTransformOutput { code: Some(code), ..Default::default() }));
            }
            _ => None,
        };
        Ok(output.map(|output| {
            let options =
                SourceMapOptions { source: args.id.into(), hires: Hires::Boundary, include_content: false };
            HookTransformOutput {
                code: Some(output.to_string()),
                map: output.source_map(options).into(),
                ..Default::default()
            }
        }))
    }

    async fn transform_ast(
        &self,
        _: &PluginContext,
        mut args: HookTransformAstArgs<'_>,
    ) -> HookTransformAstReturn {
        let is_json = *args.module_type == ModuleType::Json;
        args.ast.program.with_mut(|fields| {
            normalize_program(fields.allocator, fields.program, is_json);
            if self.targets_interpreter && args.id != RUNTIME_MODULE_KEY {
                guard_intl_calls(fields.allocator, fields.program);
                if *args.module_type == ModuleType::Js {
                    adapt_commonjs_module(fields.allocator, fields.program, args.id);
                }
            }
            if !args.id.starts_with(&self.embedded_prefix) && declares_namespace(fields.program) {
                self.has_namespace.store(true, Ordering::Relaxed);
            }
            self.receiver_pass.rewrite_program(fields.allocator, fields.program);
        });
        Ok(args.ast)
    }

    fn register_hook_usage(&self) -> HookUsage {
        HookUsage::ResolveId | HookUsage::Load | HookUsage::Transform | HookUsage::TransformAst
    }
}
