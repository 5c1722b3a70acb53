# Reads the log of one stage of ./check, and prints how many tests passed, failed and were skipped.
# The variable `verdict` is "ok" if the stage's command succeeded.

# Returns the number in the first match of the pattern on this line, or 0.
function number(pattern,    text) {
  if (!match($0, pattern)) return 0
  text = substr($0, RSTART, RLENGTH)
  gsub(/[^0-9]/, "", text)
  return text + 0
}

function add(run, bad, left_out) {
  passed += run - bad - left_out
  failed += bad
  skipped += left_out
}

# Surefire's total for a module. The line for a class goes on to give its time.
/^\[[A-Z]+\] Tests run: .* Skipped: [0-9]+$/ {
  add(number("run: [0-9]+"), number("Failures: [0-9]+") + number("Errors: [0-9]+"), number("Skipped: [0-9]+"))
}

# The totals of Vitest and Playwright.
/^ +(Tests +)?[0-9]+ (passed|failed|skipped)/ {
  passed += number("[0-9]+ passed")
  failed += number("[0-9]+ failed")
  skipped += number("[0-9]+ skipped")
}

# One seed of testing/sim/scenarios. Maven may have left an escape sequence before it.
/seed [0-9]+: [0-9]+ run, / { add(number("[0-9]+ run"), number("[0-9]+ failed"), 0) }

# One search of a model.
/^(ok|FAILED) .* states / { add(1, $1 == "FAILED", 0) }

# A stage that reports no tests of its own counts as one, and so does a failure outside any test.
END {
  if (verdict != "ok" && !failed) failed = 1
  if (passed + failed == 0) passed = 1
  print passed + 0, failed + 0, skipped + 0
}
