package tessera.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The page with its scripts and styles inside it. Behind a balancer, a browser's next request may
 * reach a server with another build, which has none of this build's files.
 *
 * @param scriptHashes what a content security policy needs to allow those scripts and no others
 */
record WholePage(String html, String scriptHashes, String styleHashes) {
  private static final Pattern REFERENCE =
      Pattern.compile(
          "<script [^>]*src=\"\\.(/[^\"]+)\"></script>|<link rel=\"stylesheet\"[^>]*href=\"\\.(/[^\"]+)\">");

  /** The function gives the content of the file at a path. */
  static WholePage of(String index, Function<String, byte[]> files) {
    var html = new StringBuilder();
    var scripts = new StringBuilder();
    var styles = new StringBuilder();
    int copied = 0;
    for (Matcher found = REFERENCE.matcher(index); found.find(); copied = found.end()) {
      boolean isScript = found.group(1) != null;
      String path = found.group(isScript ? 1 : 2);
      // A browser changes line ends before it hashes the text.
      String text = new String(files.apply(path), UTF_8).replace("\r\n", "\n");
      html.append(index, copied, found.start());
      if (isScript) {
        // These can only be within literals or comments, and would end the element or hide its end.
        text = text.replace("</script", "\\x3C/script").replace("<!--", "\\x3C!--");
        html.append("<script type=\"module\" data-file=\"" + path + "\">");
        html.append(text).append("</script>");
      } else {
        html.append("<style>").append(text).append("</style>");
      }
      (isScript ? scripts : styles).append(" 'sha256-" + sha256(text) + "'");
    }
    html.append(index, copied, index.length());
    return new WholePage(html.toString(), scripts.toString(), styles.toString());
  }

  static String sha256(String text) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
