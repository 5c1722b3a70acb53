package tessera.server.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCEPT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.CACHE_CONTROL;
import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_SECURITY_POLICY;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.ETAG;
import static io.netty.handler.codec.http.HttpHeaderNames.IF_NONE_MATCH;
import static io.netty.handler.codec.http.HttpHeaderNames.LOCATION;
import static io.netty.handler.codec.http.HttpHeaderNames.USER_AGENT;
import static io.netty.handler.codec.http.HttpHeaderNames.VARY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the planners' page, as {@code web/board} builds it.
 *
 * <p>Its files are read once, at startup. A request only looks up its path in that table, so no
 * path can reach any other file, and no gateway thread waits for a disk.
 */
public final class StaticFiles {
  public static final StaticFiles NONE = new StaticFiles(Map.of(), "");

  private static final String INDEX = "/index.html";

  /** Files in here are named for their content, so they never change. */
  private static final String HASHED = "/assets/";

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml",
          "woff2", "font/woff2");

  private static final Pattern OF_ANY_BUILD = Pattern.compile(HASHED + "([\\w-]+\\.\\w+)");
  private static final Pattern TRIES = Pattern.compile("\\?x-try=(\\d\\d?)$");

  /** Browsers follow 20 redirections. */
  private static final int MAX_TRIES = 18;

  /** Only the page has a tag, by which a browser learns that its copy is current. */
  private record Asset(
      String type, byte[] plain, byte @Nullable [] gzipped, @Nullable String tag) {}

  private final Map<String, Asset> assets;
  private final String policy;

  private StaticFiles(Map<String, Asset> assets, String policy) {
    this.assets = assets;
    this.policy = policy;
  }

  /**
   * Reads the page, and inserts this cluster's settings into it.
   *
   * @param fallbacks the servers that the page fails over to
   * @param devControls the URL of the controls of {@code tessera dev}, if it started this server
   * @param signIn null if users paste a token
   */
  public static StaticFiles read(
      Path folder,
      List<String> fallbacks,
      @Nullable String devControls,
      @Nullable PageSignIn signIn)
      throws IOException {
    Path root = folder.toRealPath();
    Map<String, Asset> assets = new HashMap<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String path = "/" + root.relativize(file);
        String type = TYPES.get(path.substring(path.lastIndexOf('.') + 1));
        if (type != null) {
          Path packed = Path.of(file + ".gz");
          byte[] gzipped = Files.exists(packed) ? Files.readAllBytes(packed) : null;
          assets.put(path, new Asset(type, Files.readAllBytes(file), gzipped, null));
        }
      }
    }
    Asset index = assets.remove(INDEX);
    if (index == null) {
      throw new IOException("there is no index.html in " + root);
    }
    String html =
        new String(index.plain(), UTF_8)
            .replace("{{servers}}", String.join(" ", fallbacks))
            .replace("{{dev-controls}}", devControls == null ? "" : devControls)
            .replace("{{sign-in}}", signIn == null ? "" : signIn.toAttribute());
    WholePage page;
    try {
      page =
          WholePage.of(html, path -> Optional.ofNullable(assets.get(path)).orElseThrow().plain());
    } catch (NoSuchElementException e) {
      throw new IOException("index.html names a file that is not in " + root, e);
    }
    String policy =
        policy(
            page,
            Stream.concat(fallbacks.stream(), Stream.ofNullable(devControls)),
            Stream.ofNullable(signIn).flatMap(PageSignIn::origins));
    byte[] plain = page.html().getBytes(UTF_8);
    String tag = "W/\"" + WholePage.sha256(html + policy) + '"';
    assets.put("/", new Asset(index.type(), plain, gzip(plain), tag));
    return new StaticFiles(assets, policy);
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }

  /**
   * Builds the content security policy. Even an injected script could load nothing, and could send
   * the token only to the cluster and its identity provider.
   */
  private static String policy(WholePage page, Stream<String> servers, Stream<String> provider) {
    String others =
        Stream.concat(
                servers.flatMap(url -> Stream.of(url, url.replaceFirst("^http", "ws"))), provider)
            .map(
                url ->
                    " " + url.replaceFirst("\\[.*]", "*")) // A policy cannot name an IPv6 address.
            .collect(joining());
    return "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'"
        + page.scriptHashes()
        + "; style-src 'self'"
        + page.styleHashes()
        + "; img-src 'self' data:; font-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
        + " connect-src 'self'"
        + others;
  }

  /** Null if the page has no such file. */
  @Nullable FullHttpResponse serve(HttpRequest request, String path) {
    Asset asset = assets.get(path);
    if (asset == null) {
      return tryAnotherServer(request, path);
    } else if (asset.tag() != null
        && request.headers().containsValue(IF_NONE_MATCH, asset.tag(), false)) {
      var same = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NOT_MODIFIED);
      same.headers()
          .set(ETAG, asset.tag())
          .set(CACHE_CONTROL, "no-cache")
          .set(VARY, ACCEPT_ENCODING);
      return same;
    }
    byte[] gzipped =
        request.headers().containsValue(ACCEPT_ENCODING, "gzip", true) ? asset.gzipped() : null;
    byte[] body = gzipped != null ? gzipped : asset.plain();
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set(CONTENT_TYPE, asset.type())
        .setInt(CONTENT_LENGTH, body.length)
        .set(CACHE_CONTROL, path.startsWith(HASHED) ? "max-age=31536000, immutable" : "no-cache")
        .set(VARY, ACCEPT_ENCODING)
        .set(CONTENT_SECURITY_POLICY, policy)
        .set("x-content-type-options", "nosniff")
        .set("referrer-policy", "no-referrer");
    if (gzipped != null) {
      response.headers().set(CONTENT_ENCODING, "gzip");
    }
    if (asset.tag() != null) {
      response.headers().set(ETAG, asset.tag());
    }
    return response;
  }

  /**
   * Has a browser ask again for a file of another build, so that a balancer can choose another
   * server. The page of an earlier release is not {@linkplain WholePage whole}.
   */
  private static @Nullable FullHttpResponse tryAnotherServer(HttpRequest request, String path) {
    Matcher file = OF_ANY_BUILD.matcher(path);
    if (!file.matches() || !request.headers().get(USER_AGENT, "").startsWith("Mozilla/")) {
      return null;
    }
    Matcher given = TRIES.matcher(request.uri());
    int tries = given.find() ? Integer.parseInt(given.group(1)) : 0;
    if (tries >= MAX_TRIES) {
      return null;
    }
    var response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.TEMPORARY_REDIRECT);
    response
        .headers()
        .set(LOCATION, file.group(1) + "?x-try=" + (tries + 1))
        .set(CACHE_CONTROL, "no-store")
        .set(CONNECTION, "close") // A balancer of connections chooses only for a new one.
        .setInt(CONTENT_LENGTH, 0);
    return response;
  }
}
