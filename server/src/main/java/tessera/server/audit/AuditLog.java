package tessera.server.audit;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Reply;

/** The audit log, as the gateway uses it. Calls and callbacks run on the protocol thread. */
public interface AuditLog {
  /** A place in this server's journals. */
  record Cursor(long journal, long offset) {
    public static final Cursor START = new Cursor(0, 0);
  }

  /**
   * A stretch of a journal's bytes. A reader that asks all servers can tell by these whether one
   * has what another cannot read.
   */
  record Span(long journal, long from, long to, boolean isSound) {}

  /**
   * Some of the entries that this server holds.
   *
   * @param entries JSON objects
   * @param spans what the page covers, including what is damaged or unreadable here
   * @param next where the next page begins, or null after the last page
   */
  record Page(List<byte[]> entries, List<Span> spans, @Nullable Cursor next) {}

  /**
   * Records that an action was requested, and calls {@code proceed} once that record is durable.
   * The action must answer through the callback that {@code proceed} is given, which records the
   * outcome and calls {@code reply}. If the record cannot be made, {@code reply} gets a refusal.
   */
  void record(AdminAction action, Consumer<Reply> reply, Consumer<Consumer<Reply>> proceed);

  void read(Cursor from, Consumer<Page> done);
}
