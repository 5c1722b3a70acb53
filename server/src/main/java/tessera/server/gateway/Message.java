package tessera.server.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Request;

/**
 * The fields of one request as a client sent them, by HTTP or WebSocket, with only their types
 * checked. JSON's fields come in any order, so what they mean is left to {@link Admission}.
 */
final class Message {
  static final int MAX_BYTES = 256 << 10;

  /** For numbers, none of which may be negative. */
  static final long ABSENT = -1;

  int bytes;

  @Nullable String type;

  /** A JSON number, repeated as it was written. */
  @Nullable String ref;

  @Nullable String token;
  long timeoutMillis = ABSENT;

  @Nullable String client;
  long n = ABSENT;
  long at = ABSENT;
  long settled = ABSENT;
  List<Request.Part> parts = List.of();

  @Nullable String board;
  List<String> boards = List.of();
  long atLeast = ABSENT;
  long after = ABSENT;
  long limit = ABSENT;
  boolean local;
  byte @Nullable [] dataJson;

  @Nullable String app;
  long replicas = ABSENT;
  @Nullable String affinity;
  List<String> servers = List.of();
  byte @Nullable [] initJson;

  boolean confirm;

  private @Nullable Denial flaw;

  /** Keeps the first flaw and lets reading go on: the {@code ref} to answer may be yet to come. */
  void flaw(Denial denial) {
    if (flaw == null) {
      flaw = denial;
    }
  }

  void requireSound() {
    if (flaw != null) {
      throw flaw;
    }
  }
}
