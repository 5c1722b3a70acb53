package tessera.server.audit;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * One line of a journal, and one item of {@code GET /v1/audit}.
 *
 * @param id is the same in the entries for a request and for its outcome
 * @param at the time on the server's clock, in Unix milliseconds
 * @param server the server that took the request
 * @param status {@link #REQUESTED}, or an outcome: done, exists, overtaken, or the reason why it
 *     was invalid
 * @param command see {@link AdminAction#command}
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record AuditEntry(
    String id,
    long at,
    String server,
    String subject,
    String action,
    String target,
    String details,
    String status,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String command) {
  public static final String REQUESTED = "requested";
  public static final String DONE = "done";

  /** Returns the entry as one line of JSON, without a line break. */
  public byte[] toJson() {
    return JsonMapper.shared().writeValueAsBytes(this);
  }
}
