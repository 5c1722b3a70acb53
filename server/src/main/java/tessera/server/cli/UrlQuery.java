package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;

/** The parameters of a URL. Its text is empty, or begins with a question mark. */
record UrlQuery(String text) {
  UrlQuery() {
    this("");
  }

  /** Adds a parameter, unless its value is null. */
  UrlQuery with(String name, @Nullable String value) {
    return value == null
        ? this
        : new UrlQuery(
            text + (text.isEmpty() ? "?" : "&") + name + "=" + URLEncoder.encode(value, UTF_8));
  }

  @Override
  public String toString() {
    return text;
  }
}
