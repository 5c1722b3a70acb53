package tessera.kit;

/** A broken rule. The message gives the seed, and the calls that led to it. */
public final class Violation extends AssertionError {
  private final Rule rule;

  Violation(Rule rule, String evidence) {
    super(rule + ": " + rule.statement() + ".\n" + evidence);
    this.rule = rule;
  }

  public Rule rule() {
    return rule;
  }
}
