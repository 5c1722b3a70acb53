package tessera.server.policy;

import java.util.List;
import tessera.api.CatalogAnswer;
import tessera.api.Quota;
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

  /** Also gives each of the quotas with its use. */
  public void describe(JsonWriter json, List<Quota> quotas, CatalogAnswer.Sums found) {
    describe(json);
    json.name("quotas").beginArray();
    for (int i = 0; i < quotas.size(); i++) {
      Quota quota = quotas.get(i);
      CatalogAnswer.Sums.Sum sum = found.sums().get(i);
      json.beginObject();
      json.field("boards", quota.boards())
          .field("usedBoards", sum.boards())
          .field("usedBytes", sum.bytes())
          .field("unavailable", sum.unavailable());
      limit(json, "maxBoards", quota.maxBoards());
      limit(json, "maxBytes", quota.maxBytes());
      limit(json, "maxRetainDays", quota.maxRetainDays());
      json.endObject();
    }
    json.endArray();
  }

  private static void limit(JsonWriter json, String name, long most) {
    if (most != Quota.UNLIMITED) {
      json.field(name, most);
    }
  }
}
