package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.server.gateway.EmbeddedGateway.Client;

/** Behind a load balancer, a client leaves a server only by a new connection. */
final class CutOffGatewayTest {
  @AutoClose private final EmbeddedGateway gateway = new EmbeddedGateway();

  @ParameterizedTest
  @CsvSource({"NO_MAJORITY,false", "CATCHING_UP,false", "OVERLOADED,true", "IN_DOUBT,true"})
  void aRefusalClosesItsConnectionIfAnotherServerMayDoBetter(
      Answer.Refused.Reason reason, boolean staysOpen) {
    var refusal = new Reply(new Answer.Refused(reason, "not now", 100), null);
    gateway.service.behaviour = (request, reply) -> reply.accept(refusal);

    Client client =
        gateway
            .connect()
            .request("POST /v1/reads", gateway.tokenOf("ines"), "{'boards':['north']}");
    gateway.turn();
    client.runPendingTasks();

    assertThat(client.heard).startsWith("HTTP/1.1 503");
    assertThat(client.isOpen()).isEqualTo(staysOpen);
  }
}
