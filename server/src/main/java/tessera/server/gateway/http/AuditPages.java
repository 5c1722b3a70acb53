package tessera.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.server.audit.AuditLog.Cursor;
import tessera.server.audit.AuditLog.Page;
import tessera.server.gateway.json.RequestDeniedException;

/** Converts the cursors and pages of {@code GET /v1/audit} to and from their public form. */
final class AuditPages {
  private AuditPages() {}

  static Cursor cursorIn(@Nullable List<String> values) {
    if (values == null) {
      return Cursor.START;
    } else if (values.size() > 1 || !values.get(0).matches("[0-9a-f]{16}-[0-9]{1,18}")) {
      throw RequestDeniedException.malformed("\"from\" must be the \"next\" of an earlier page");
    }
    String[] parts = values.get(0).split("-", 2);
    return new Cursor(HexFormat.fromHexDigitsToLong(parts[0]), Long.parseLong(parts[1]));
  }

  static FullHttpResponse response(Page page) {
    return HttpResponses.ok(
        json -> {
          List<String> entries = page.entries().stream().map(it -> new String(it, UTF_8)).toList();
          json.field("status", "ok");
          json.rawField("entries", ("[" + String.join(",", entries) + "]").getBytes(UTF_8));
          Cursor next = page.next();
          if (next != null) {
            json.field("next", HexFormat.of().toHexDigits(next.journal()) + "-" + next.offset());
          }
        });
  }
}
