# A persistent subscription that was a class instance lost its events

**Found by** an independent model tester of the clients.

**How it showed.** It got `onJoined` but no `onEvent`, while the saved cursor advanced.

**Cause.** A spread copied the subscription without its inherited methods and getters. The Node entry and `useLiveList` copied their options likewise, the hooks compared no getters, and `token` and `onRestoredMutation` were called without `this`.

**Fix.** `overrideOptions` reads from the original object and binds its methods. The hooks compare their options by name.

**Cost.** One proxy read and one `bind` for each call of such a listener.

**Test.** `sdk/typescript/test/unit/class-instances.test.ts`.

**Server SDK.** Declarations spread their options too. `readOptions` now copies inherited members and binds functions. The test is `table_options_may_be_a_class_instance`.
