package org.reachline.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.reachline.catalog.protocol.Lineage;
import org.reachline.catalog.protocol.Listing;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.Peer;

/**
 * The connection file: all that a client or a new node needs to reach a cluster.
 *
 * @param catalog the catalog's members; one that is still up is enough
 * @param catalogId the id that the last recovery gave the catalog, or else empty. Nodes and commands with this file refuse any earlier catalog, and
 *     any that was recovered apart from it.
 * @param clusterId see {@link Listing#clusterId}
 */
public record ClusterFile(
        int version,
        List<Peer> catalog,
        Credentials credentials,

        @JsonProperty("catalog_id") @JsonInclude(JsonInclude.Include.NON_EMPTY)
        String catalogId,

        @JsonProperty("cluster_id") @JsonInclude(JsonInclude.Include.NON_EMPTY)
        String clusterId) {
    /** That of a file with a cluster's id. Any other keeps the first, which earlier releases can read. */
    private static final int VERSION = 2;

    private static final int FIRST_VERSION = 1;
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    public ClusterFile {
        checkArgument(version == FIRST_VERSION || version == VERSION, "version %s is not supported", version);
        checkArgument(!catalog.isEmpty(), "a cluster needs at least one catalog member");
        checkArgument(
                catalog.stream().map(Peer::name).distinct().count() == catalog.size(),
                "two catalog members have the same name");
        checkArgument(catalogId.matches("[\\w-]*"), "its catalog_id is malformed");
        catalog = List.copyOf(catalog);
    }

    /** Describes a cluster whose catalog has not been recovered. */
    public ClusterFile(int version, List<Peer> catalog, Credentials credentials) {
        this(version, catalog, credentials, Lineage.FIRST.id(), "");
    }

    /** The form in a file. The mapper requires every part of a constructor, and the ids are optional. */
    private static final class Stored {
        private final ClusterFile required;

        @JsonProperty("catalog_id")
        @JsonSetter(nulls = Nulls.FAIL)
        private String catalogId = Lineage.FIRST.id();

        @JsonProperty("cluster_id")
        @JsonSetter(nulls = Nulls.FAIL)
        private String clusterId = "";

        @JsonCreator
        Stored(
                @JsonProperty("version") int version,
                @JsonProperty("catalog") List<Peer> catalog,
                @JsonProperty("credentials") Credentials credentials) {
            required = new ClusterFile(version, catalog, credentials);
        }
    }

    /** Describes a new cluster, with a secret of its own. */
    public static ClusterFile create(List<Peer> catalog) {
        Credentials credentials = Credentials.generate();
        return new ClusterFile(VERSION, catalog, credentials, Lineage.FIRST.id(), digestOf(credentials));
    }

    /** Returns the port on which a catalog member serves HTTP: the one after that of its links. */
    public static int apiPort(Peer member) {
        return member.port() + 1;
    }

    public static ClusterFile read(Path file) throws IOException {
        try {
            Stored stored = JSON.readValue(Files.readAllBytes(file), Stored.class);
            checkArgument(stored != null, "%s is not a Reachline connection file: it holds no JSON object", file);
            ClusterFile required = stored.required;
            return new ClusterFile(
                    required.version, required.catalog, required.credentials, stored.catalogId, stored.clusterId);
        } catch (JacksonException e) {
            throw new IllegalArgumentException(
                    file + " is not a Reachline connection file: " + ClusterFileErrors.describe(e));
        }
    }

    /** Returns what this file says of the catalog. */
    public Listing listing() {
        return new Listing(digestOf(credentials), catalog, catalogId, clusterId);
    }

    private static String digestOf(Credentials credentials) {
        return Hashing.sha256().hashString(credentials.certificate(), UTF_8).toString();
    }

    /** Tells whether a member has a node's name. Its machine's label may be another. */
    public boolean lists(Peer node) {
        return catalog.stream().anyMatch(member -> member.name().equals(node.name()));
    }

    /** Only its owner can read a new file. One that exists keeps its owner, group and mode. */
    public void write(Path file) throws IOException {
        DurableFiles.rewrite(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    }

    public ClusterFile withCatalog(List<Peer> members) {
        return new ClusterFile(version, members, credentials, catalogId, clusterId);
    }

    public ClusterFile withCatalogId(String id) {
        return new ClusterFile(version, catalog, credentials, id, clusterId);
    }

    /** Returns the file for a client that has a token, and nothing with which to join or pose as a node. */
    public ClusterFile forClient(String token) {
        return new ClusterFile(FIRST_VERSION, catalog, credentials.forClient(token), catalogId, "");
    }
}
