package tessera.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.server.audit.AuditLog.Cursor;
import tessera.server.audit.AuditLog.Page;
import tessera.server.audit.AuditLog.Span;
import tessera.server.gateway.json.RequestDeniedException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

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

  private static ArrayNode spansOf(Page page) {
    ArrayNode spans = JsonMapper.shared().createArrayNode();
    for (Span span : page.spans()) {
      spans
          .addObject()
          .put("journal", HexFormat.of().toHexDigits(span.journal()))
          .put("from", span.from())
          .put("to", span.to())
          .put("sound", span.isSound());
    }
    return spans;
  }

  static FullHttpResponse response(Page page) {
    return HttpResponses.ok(
        json -> {
          List<String> entries = page.entries().stream().map(it -> new String(it, UTF_8)).toList();
          json.field("status", "ok");
          json.rawField("entries", ("[" + String.join(",", entries) + "]").getBytes(UTF_8));
          json.rawField("spans", JsonMapper.shared().writeValueAsBytes(spansOf(page)));
          Cursor next = page.next();
          if (next != null) {
            json.field("next", HexFormat.of().toHexDigits(next.journal()) + "-" + next.offset());
          }
        });
  }
}
