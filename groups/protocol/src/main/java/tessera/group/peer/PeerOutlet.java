package tessera.group.peer;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.Prefetch;
import tessera.group.message.GroupMessage;
import tessera.link.Links;

/**
 * What a link holds in place of a replica. The queues for a dead server are not served, and would
 * otherwise keep an erased replica and its whole state on the heap.
 */
public final class PeerOutlet implements Links.Source, MembershipBatcher.MessageSource {
  private Links.@Nullable Source stream;
  private MembershipBatcher.@Nullable MessageSource membership;

  public PeerOutlet(Links.Source stream, MembershipBatcher.MessageSource membership) {
    this.stream = stream;
    this.membership = membership;
  }

  @Override
  public boolean poll(Member peer, Encoder out) {
    return stream != null && stream.poll(peer, out);
  }

  @Override
  public void write(Consumer<GroupMessage> out) {
    if (membership != null) {
      membership.write(out);
    }
  }

  int prefetch() {
    return Prefetch.field(stream);
  }

  void close() {
    stream = null;
    membership = null;
  }
}
