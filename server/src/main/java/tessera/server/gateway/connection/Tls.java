package tessera.server.gateway.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Encrypts clients' connections. The certificate can be replaced without closing them. */
public final class Tls {
  private static final String INSIDE = "inside-tls";
  private static final Pattern CERTIFICATE = Pattern.compile("BEGIN[^-]*CERTIFICATE-+([^-]+)-+END");

  /** All are forward secret, and authenticate what they encrypt. */
  private static final List<String> CIPHERS =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_AES_256_GCM_SHA384",
          "TLS_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384");

  private static final int HANDSHAKE_THREADS = 2;

  /**
   * Each holds up to 64 KiB, even after its connection has closed, and they get a sixteenth of the
   * heap.
   */
  private static final int MAX_WAITING_HANDSHAKES =
      (int) Math.min(4096, GatewayResources.HEAP_BYTES / 16 / (64 << 10));

  private static final int TEST_HANDSHAKE_BYTES = 128 << 10;
  private static final int TEST_HANDSHAKE_STEPS = 32;

  static {
    // Otherwise a TLS 1.2 client could demand any number of signatures on one connection. The JDK
    // has no other setting for this, and reads the property before its first handshake as a server.
    System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
  }

  /**
   * A handshake's signatures take milliseconds, so they run off the event loop, where they would
   * delay edits.
   */
  private final HandshakeQueue handshakes =
      new HandshakeQueue(
          Executors.newFixedThreadPool(HANDSHAKE_THREADS, new DefaultThreadFactory("tls", true)),
          HANDSHAKE_THREADS,
          MAX_WAITING_HANDSHAKES,
          System::nanoTime);

  private volatile SslContext context;
  private volatile Instant expiry;

  /** Both are PEM: the certificate, followed by any intermediates, and its key in PKCS #8. */
  public Tls(String chain, String key) throws SSLException {
    context = contextOf(chain, key);
    expiry = expiryOf(chain);
  }

  /**
   * Replaces the certificate for new connections. If this throws, the current certificate stays in
   * use.
   */
  public void renew(String chain, String key) throws SSLException {
    Instant next = expiryOf(chain);
    context = contextOf(chain, key);
    expiry = next;
  }

  /** Returns the earliest expiry among the certificates of the chain that is in use. */
  public Instant expiry() {
    return expiry;
  }

  /** Encrypts a connection, and charges what it has received but not decrypted to the intake. */
  public void protect(Channel channel, SlowSenderGuard.Intake intake) {
    Executor steps = handshakes.executorFor(new HandshakeConnection(channel));
    var handler = new MeteredSslHandler(context.newEngine(channel.alloc()), steps, intake);
    channel.pipeline().addFirst(INSIDE, handler.plaintextObserver()).addFirst(handler);
  }

  private record HandshakeConnection(Channel channel) implements HandshakeQueue.Connection {
    @Override
    public boolean isOpen() {
      return channel.isOpen();
    }

    /** This bypasses the TLS handler, which would first wait for the step that is dropped. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void close() {
      ChannelHandlerContext tls = channel.pipeline().context(MeteredSslHandler.class);
      if (tls != null) {
        tls.close();
      }
    }
  }

  /** The last place at which bytes can be written, past every encoder, and still be encrypted. */
  public static ChannelHandlerContext nearestToSocket(ChannelPipeline pipeline) {
    ChannelHandlerContext inside = pipeline.context(INSIDE);
    return inside != null ? inside : pipeline.firstContext();
  }

  public static boolean protects(ChannelPipeline pipeline) {
    return pipeline.context(INSIDE) != null;
  }

  @SuppressWarnings("JavaUtilDate")
  private static Instant expiryOf(String chain) throws SSLException {
    try {
      var factory = CertificateFactory.getInstance("X.509");
      Instant earliest = Instant.MAX;
      // The file may hold other PEM objects too, such as the key.
      for (Matcher found = CERTIFICATE.matcher(chain); found.find(); ) {
        var der = new ByteArrayInputStream(Base64.getMimeDecoder().decode(found.group(1)));
        Instant end =
            ((X509Certificate) factory.generateCertificate(der)).getNotAfter().toInstant();
        earliest = end.isBefore(earliest) ? end : earliest;
      }
      return earliest;
    } catch (CertificateException | IllegalArgumentException e) {
      throw new SSLException(e.getMessage());
    }
  }

  private static SslContext contextOf(String chain, String key) throws SSLException {
    try {
      SslContext context =
          SslContextBuilder.forServer(
                  new ByteArrayInputStream(chain.getBytes(ISO_8859_1)),
                  new ByteArrayInputStream(key.getBytes(ISO_8859_1)))
              .protocols("TLSv1.3", "TLSv1.2")
              .ciphers(CIPHERS)
              .build();
      testHandshake(context);
      return context;
    } catch (IllegalArgumentException e) {
      throw new SSLException(e.getMessage());
    }
  }

  /**
   * Performs a handshake in memory. This is the only way to detect that the key does not match the
   * certificate, as happens between the two file writes of a renewal.
   */
  private static void testHandshake(SslContext context) throws SSLException {
    SSLEngine server = context.newEngine(ByteBufAllocator.DEFAULT);
    SSLEngine client =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newEngine(ByteBufAllocator.DEFAULT);
    var toServer = ByteBuffer.allocate(TEST_HANDSHAKE_BYTES);
    var toClient = ByteBuffer.allocate(TEST_HANDSHAKE_BYTES);
    client.beginHandshake();
    server.beginHandshake();
    try {
      for (int step = 0; step < TEST_HANDSHAKE_STEPS; step++) {
        step(client, toClient, toServer);
        step(server, toServer, toClient);
      }
    } catch (SSLException e) {
      throw new SSLException("the key is not the certificate's, or is of no use for TLS");
    }
  }

  private static void step(SSLEngine engine, ByteBuffer in, ByteBuffer out) throws SSLException {
    switch (engine.getHandshakeStatus()) {
      case NEED_TASK -> engine.getDelegatedTask().run();
      case NEED_WRAP -> engine.wrap(ByteBuffer.allocate(0), out);
      case NEED_UNWRAP -> {
        engine.unwrap(in.flip(), ByteBuffer.allocate(TEST_HANDSHAKE_BYTES));
        in.compact();
      }
      default -> {}
    }
  }
}
