package tessera.server.policy;

import tessera.server.gateway.json.JsonWriter;

/** The policy that a server goes by. Any thread may use it. */
public final class PolicyInForce {
  private volatile Policy policy = Policy.NONE;
  private volatile String problem = "";

  public Policy get() {
    return policy;
  }

  public void use(Policy next) {
    policy = next;
  }

  /** Records why the file cannot be used, or with an empty text that it can. */
  public void setProblem(String why) {
    problem = why;
  }

  public void describe(JsonWriter json) {
    Policy held = policy;
    json.field("fingerprint", held.fingerprint())
        .field("revoked", held.revocations().issuedBeforeMillis().size())
        .field("problem", problem);
  }
}
