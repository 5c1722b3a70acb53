package example.chat;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.nio.file.*;
import java.util.*;
import tessera.base.*;
import tessera.group.api.*;
import tessera.io.GroupServer;

/** A replicated chat. Its arguments are NAME FOLDER SECRET_FILE, then NAME=HOST:PORT for all. */
public final class Chat implements Application {
  private final ByteArrayOutputStream transcript = new ByteArrayOutputStream();

  @Override
  public void onMessage(long position, byte[] line, long ticket) {
    transcript.writeBytes(line);
    System.out.print(new String(line, UTF_8));
  }

  @Override
  public void onView(long position, View view) {
    System.out.println("* present: " + view.members().stream().map(Member::server).toList());
  }

  @Override
  public byte[] snapshot() {
    return transcript.toByteArray();
  }

  @Override
  public void restore(byte[] snapshot) {
    System.out.println("* the chat so far:");
    transcript.reset();
    onMessage(0, snapshot, NO_TICKET);
  }

  public static void main(String[] args) throws IOException {
    var servers = new LinkedHashMap<ServerId, Address>();
    for (String server : Arrays.copyOfRange(args, 3, args.length)) {
      String[] parts = server.split("[=:]", 3);
      servers.put(new ServerId(parts[0]), new Address(parts[1], Integer.parseInt(parts[2])));
    }
    byte[] secret = Files.readAllBytes(Path.of(args[2]));
    var server = GroupServer.open(new ServerId(args[0]), servers, Path.of(args[1]), secret);
    server.createGroup(new GroupId(1), new Roster(List.copyOf(servers.keySet())));
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var lines = input.lines().map(line -> (args[0] + ": " + line + "\n").getBytes(UTF_8));
    server.run(
        group -> {
          new Thread(() -> lines.forEach(it -> server.execute(() -> group.multicast(it)))).start();
          return new Chat();
        });
  }
}
