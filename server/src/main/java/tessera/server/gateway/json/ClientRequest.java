package tessera.server.gateway.json;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.EraId;
import tessera.api.EraMark;
import tessera.api.Request;

/**
 * The fields of one request as a client sent them, by HTTP or WebSocket, with only their types
 * checked. JSON fields come in any order, so their meaning is checked afterwards by {@link
 * tessera.server.gateway.connection.RequestValidator}.
 */
public final class ClientRequest {
  public static final int MAX_BYTES = 256 << 10;

  /** Marks a numeric field that was omitted. No valid value is negative. */
  public static final long ABSENT = -1;

  public static final String ERA_ADVICE = "\"era\" must be one that a read of the board has shown";

  /** A name under which an edit was tried before. */
  public record Try(String client, long n) {}

  public int bytes;

  public @Nullable String type;

  /** A JSON number, repeated as it was written. */
  public @Nullable String ref;

  public @Nullable String token;
  public long timeoutMillis = ABSENT;

  public @Nullable String client;
  public long n = ABSENT;
  public long at = ABSENT;
  public long settled = ABSENT;
  public long follows = ABSENT;
  public long ifSeq = ABSENT;
  public long toSeq = ABSENT;
  public boolean force;
  public @Nullable EraId sentIn;
  public List<Try> retries = List.of();
  public List<Request.Part> parts = List.of();

  public @Nullable String board;
  public List<String> boards = List.of();

  /** That of {@link #atLeast} or {@link #after}, or of an edit's only board. */
  public @Nullable EraMark era;

  /** Those of an edit's boards, if {@code era} is an object. */
  public Map<String, EraMark> eras = Map.of();

  public long atLeast = ABSENT;
  public long after = ABSENT;
  public long limit = ABSENT;
  public long seq = ABSENT;
  public long asOf = ABSENT;
  public long since = ABSENT;
  public long until = ABSENT;
  public @Nullable String subject;
  public @Nullable String item;
  public boolean local;
  public boolean sha256;
  public byte @Nullable [] dataJson;

  public @Nullable String app;
  public long replicas = ABSENT;
  public long retainDays = ABSENT;
  public @Nullable Boolean requireAt;
  public @Nullable String affinity;
  public List<String> servers = List.of();
  public byte @Nullable [] initJson;

  public boolean confirm;
  public boolean setAside;
  public boolean unsafeVersions;
  public boolean onlyIfSure;

  /** The {@linkplain RequestKind#bitOf bits} of the fields that were given. */
  long givenFields;

  /** The first field that no kind of request has. */
  @Nullable String unknownField;

  private @Nullable RequestDeniedException flaw;

  /**
   * Records the first error and lets parsing continue, since the {@code ref} for the answer may
   * come later.
   */
  void flaw(RequestDeniedException denial) {
    if (flaw == null) {
      flaw = denial;
    }
  }

  public void requireSound() {
    if (flaw != null) {
      throw flaw;
    }
  }
}
