# A JSON integer with `.0` was rounded

**Found by** a model's check of `curlew import`.

**How it showed.** `9007199254740993.0` in JSON Lines was stored as `9007199254740992`. The same number was refused without the `.0`, and in a float cell of a CSV file.

**Cause.** `parse_number`, which also reads the arguments of calls, checked only literals without a decimal point for a rounded integer.

**Fix.** It shares `is_rounded_integer` with the CSV reader. A first response only documented the rounding.

A literal with an exponent or a nonzero fraction, such as `9.007199254740993e15`, is still read as the nearest float, as in a CSV cell.
Programs print large floats that way with 17 digits, which are neither the exact value nor its shortest form.

**Cost.** A call or an import with such a literal now fails.

**Test.** `an_integer_with_a_zero_fraction_is_exact_or_refused`, which fails without the fix.
