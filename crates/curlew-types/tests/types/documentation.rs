//! The manual lists every error code as the code defines it.

use curlew_types::SystemCode;

#[test]
fn every_system_code_is_documented_with_its_status_and_outcome() {
    let page = include_str!("../../../../docs/reference/errors.md");
    for code in SystemCode::ALL {
        let outcome = serde_json::to_value(code.outcome()).unwrap();
        let row =
            format!("| `{}` | {} | `{}` |", code.as_str(), code.http_status(), outcome.as_str().unwrap());
        assert!(page.contains(&row), "docs/reference/errors.md lacks {row}");
    }
}
