package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The nodes of {@code database.cluster}, which processes.json does not list. The oracle logs in as
 * {@code lossmeter}.
 *
 * @param addresses those of {@code database-1}, {@code database-2} and so on
 */
public record ExistingCluster(List<String> addresses, String password) {
  public static ExistingCluster readCluster(Path localConfigurationFile, String name)
      throws IOException {
    JsonNode cluster =
        new YAMLMapper()
            .readTree(localConfigurationFile.toFile())
            .required("clusters")
            .required(name);
    Path passwordFile =
        localConfigurationFile
            .toAbsolutePath()
            .resolveSibling(cluster.required("password_file").asText());
    return new ExistingCluster(
        cluster.required("nodes").valueStream().map(JsonNode::asText).toList(),
        Files.readString(passwordFile).lines().findFirst().orElse(""));
  }
}
