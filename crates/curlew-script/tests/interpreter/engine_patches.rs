//! The wrong results that the patches of `curlew-quickjs` correct.

use crate::check_cases;

#[test]
fn a_rope_equals_a_flat_string() {
    check_cases(
        "const padding = 'y'.repeat(513), rope = 'id:' + padding, flat = ['id:', padding].join('');",
        &[
            ("[rope == flat, flat == rope, rope != flat, rope == flat + 'y']", "[true,true,false,false]"),
            (
                "[rope == Object(flat), [flat] == rope, eval('(a, b) => a == b')(rope, flat)]",
                "[true,true,true]",
            ),
        ],
    );
}
