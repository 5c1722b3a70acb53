package tessera.server.auth;

import java.util.List;

/**
 * The secrets that a server holds. It signs with the first and accepts them all, which is how the
 * cluster's secret is rotated while it serves.
 */
public record Secrets(List<Secret> all) {
  public Secrets {
    all = all.stream().distinct().toList();
  }

  public static Secrets of(Secret... all) {
    return new Secrets(List.of(all));
  }

  public Secret current() {
    return all.get(0);
  }

  public List<String> fingerprints() {
    return all.stream().map(Secret::fingerprint).toList();
  }
}
