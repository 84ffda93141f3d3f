package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.Credentials;
import org.lossmeter.control.FileArea;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.rpc.Handshake;

class AccessControlTest extends AgentFixture {
  @Test
  void refusesWrongTokenAndOtherVersion() throws IOException {
    Path tokenDirectory = directory.resolve("token");
    Credentials credentials = Credentials.loadToken(tokenDirectory);
    startAgent(credentials, null);
    Handshake valid = credentials.handshake();

    assertThatThrownBy(() -> getMachine(Credentials.loadToken(directory.resolve("other"))))
        .hasMessageContaining("token");
    assertThatThrownBy(
            () ->
                getMachine(
                    new Credentials(
                        new Handshake(valid.scope(), valid.token(), "0.0.1"), null, null)))
        .hasMessageContaining("version");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(tokenDirectory)))
        .isEqualTo("rwx------");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " \n", "\0\0\0\0"})
  void refusesTokenFileWithoutSecret(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("agent.token"), content);

    assertThatThrownBy(() -> Credentials.loadToken(directory))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(file + " holds no token");
  }

  @Test
  void keyPairTakesPrecedenceOverTokenInTheSameDirectory() throws IOException {
    generateCredentials("both");
    Credentials token = Credentials.loadToken(directory.resolve("both"));
    startAgent(Credentials.load(directory.resolve("both")), null);

    assertThatThrownBy(() -> getMachine(token)).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void tlsAdmitsOnlyTheSameKeyPair() throws IOException {
    Credentials credentials = generateCredentials("own");
    Credentials other = generateCredentials("other");
    SslContext withoutCertificate =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm("")
            .build();
    startAgent(credentials, null);

    for (Credentials refused :
        List.of(
            other,
            new Credentials(credentials.handshake(), null, withoutCertificate),
            new Credentials(credentials.handshake(), null, null))) {
      assertThatThrownBy(() -> getMachine(refused)).hasCauseInstanceOf(IOException.class);
    }
    assertThat(getMachine(credentials).version()).isEqualTo(BuildInfo.getVersion());
  }

  @Test
  void refusesWildcardAddressWithoutTls() throws IOException {
    Credentials token = Credentials.loadToken(directory.resolve("token"));

    assertThatThrownBy(() -> new AgentServer(createOptions("0.0.0.0", null), token, group).close())
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("--credentials");
  }

  @Test
  void fencingSurvivesRestart() throws IOException {
    startAgent();
    api.claim(2).join();

    restartAgent();

    assertThatThrownBy(api.prepareAttempt(1, ATTEMPT_ID, SETTINGS, List.of(APPENDER))::join)
        .hasMessageContaining("fenced by generation 2");
    assertThatThrownBy(api.deleteAttempt(1, ATTEMPT_ID)::join)
        .hasMessageContaining("fenced by generation 2");
  }

  @Test
  void confinesFileAccessToExportedFiles() throws IOException {
    startAgent();
    startShell();
    Path outside = Files.writeString(directory.resolve("outside.log"), "original");

    for (String name : List.of(outside.toString(), "../../../../outside.log")) {
      assertThatThrownBy(api.readChunk(ATTEMPT_ID, FileArea.RECORDING, name, 0)::join)
          .hasMessageContaining("leaves its directory");
      assertThatThrownBy(api.stageChunk(ATTEMPT_ID, "0".repeat(64), name, 0, new byte[1])::join)
          .hasMessageContaining("leaves its directory");
    }
    assertThatThrownBy(
            api.readChunk(ATTEMPT_ID, FileArea.LOGS, SHELL + "/private/configuration.json", 0)
                ::join)
        .hasMessageContaining("not a log file");
    assertThatThrownBy(
            api.prepareAttempt(GENERATION, "../escape", SETTINGS, List.of(APPENDER))::join)
        .hasMessageContaining("16 hexadecimal digits");
    assertThat(outside).hasContent("original");
  }

  private Credentials generateCredentials(String name) throws IOException {
    Credentials.generate(directory.resolve(name));
    return Credentials.load(directory.resolve(name));
  }

  private MachineInfo getMachine(Credentials credentials) {
    try (AgentClient caller = new AgentClient(server.getEndpoint(), credentials, group)) {
      return caller.getApi().getMachine().orTimeout(60, TimeUnit.SECONDS).join();
    }
  }
}
