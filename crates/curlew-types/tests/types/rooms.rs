//! Room addresses and access rules.

use curlew_types::{Access, AccessDecision, Auth, Catalog, SystemCode};
use serde_json::{Value, json};

use crate::support::*;

fn create_catalog() -> Catalog {
    let declare_room = |name: &str, key: Value| json!({ "name": format!("{name}Room"), "addressName": name, "key": key, "events": [] });
    let rooms = [
        declare_room("zone", json!({ "typed": "int" })),
        declare_room("state", json!({ "typed": { "enum": ["open"] } })),
        declare_room("user", json!("untyped")),
        declare_room("lobby", json!("none")),
    ];
    plan_manifest(&Catalog::default(), json!({ "rooms": rooms }), &[]).unwrap().catalog
}

fn format_address(room: &str, key: &Value) -> Option<String> {
    let mut address = String::new();
    create_catalog().get_room(room)?.write_address(&encode_json(key).0, &mut address).ok().map(|()| address)
}

#[test]
fn addresses_round_trip() {
    for (address, key) in [
        ("zone:-42", json!(-42)),
        ("state:open", json!("open")),
        ("user:a:b", json!("a:b")),
        ("user:", json!("")),
        ("lobby", json!(null)),
    ] {
        let catalog = create_catalog();
        let (room, parsed) = catalog.parse_room_address(address).unwrap();
        assert_eq!(decode_json(&parsed), key);
        assert_eq!(format_address(&room.name, &key).as_deref(), Some(address));
    }
    assert_eq!(format_address("userRoom", &json!(42)).as_deref(), Some("user:42"));
}

#[test]
fn only_canonical_addresses_and_valid_keys_are_accepted() {
    let long_address = format!("user:{}", "x".repeat(252));
    for address in [
        "zone:042",
        "zone:+1",
        "zone:-0",
        "zone:",
        "zone",
        "zone:9007199254740992",
        "state:x",
        "lobby:",
        "zoneRoom:1",
        &long_address,
    ] {
        let error = create_catalog().parse_room_address(address).unwrap_err();
        assert_eq!(error.system_code(), Some(SystemCode::UnknownRoom), "{address}");
    }
    for (room, key) in [
        ("zoneRoom", json!("1")),
        ("userRoom", json!(1.5)),
        ("userRoom", json!(null)),
        ("lobbyRoom", json!(1)),
        ("userRoom", json!("x".repeat(252))),
    ] {
        assert_eq!(format_address(room, &key), None);
    }
}

#[test]
fn access_is_denied_by_default() {
    let create_auth =
        |role: &str| Auth { subject: Some("ann".into()), roles: vec![role.into()], ..Auth::ANONYMOUS };
    let callers = [Auth::ANONYMOUS, create_auth("guest"), create_auth("driver"), create_auth("admin")];
    let (allow, run) = (Ok(AccessDecision::Allow), Ok(AccessDecision::RunFunction));
    for (access, expected) in [
        (Access::default(), [Err(401), Err(403), Err(403), allow]),
        (Access::Public, [allow; 4]),
        (Access::Roles(vec!["driver".into()]), [Err(401), Err(403), allow, allow]),
        (Access::Function, [Err(401), run, run, allow]),
    ] {
        assert_eq!(
            callers.each_ref().map(|auth| access.check(auth, "x").map_err(|error| error.http_status())),
            expected
        );
    }
}
