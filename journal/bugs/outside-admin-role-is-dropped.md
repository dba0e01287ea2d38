# The admin of a Clerk organization had no role

**Found by** an independent model tester of outside services, on 0.4.0. With the documented `rolesClaim: "o.rol"`, an organization's creator was refused where a member passed.

**Cause.** That claim spells Clerk's role `org:admin` as `admin`, which is Curlew's built-in role, and so was removed. The same happens to a role `admin` of any service.

**Fix.** In `o.rol`, `admin` gets Clerk's full name, `org:admin`. For other services, `rolePrefix` precedes every role before the built-in ones are removed.

| Rejected | Why |
|---|---|
| Prefix all of Clerk's roles | Existing rules name `member`. |
| Rename every service's `admin` by default | The manual promises its removal, and a rule may test for any role. |
| Leave `admin` in `ctx.auth.claims.roles` | An access function that reads the claim would start to admit outside users at an upgrade. |

**Cost.** One more field of `--login-file`, which 0.4.0 refuses.

**Tests.** `the_admin_of_a_clerk_organization_has_a_role_other_than_the_builtin_one` and `a_role_prefix_keeps_the_services_admin_role_and_never_forms_a_builtin_one`.
