package org.reachline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.platform.transport.Peer;

class ClusterIdTest {
    @Test
    void theIdOutlastsARewriteOfTheFileAndATokensFileKeepsTheFirstForm(@TempDir Path folder) throws IOException {
        List<Peer> members = List.of(new Peer("a", "127.0.0.1", 7400, "here"));
        ClusterFile made = ClusterFile.create(members);
        Path file = folder.resolve("cluster.json");

        made.withCatalog(members).withCatalogId("recovered").write(file);
        assertThat(ClusterFile.read(file).version()).isEqualTo(2);
        assertThat(ClusterFile.read(file).listing().clusterId())
                .isEqualTo(made.listing().certificate());

        made.forClient(Token.generate("ada", made.credentials()).text()).write(file);
        assertThat(ClusterFile.read(file).version()).isOne();
        assertThat(file).content().doesNotContain("cluster_id");
    }
}
