package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.cluster.web.KnownMembers;
import picocli.CommandLine.Option;

/** Which cluster a command speaks to. */
public final class ConnectionOption {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:REACHLINE_CLUSTER:-}",
            description = "The cluster's connection file. Default: the variable REACHLINE_CLUSTER.")
    private String file = "";

    private @Nullable ClusterFile content;

    public boolean isGiven() {
        return !file.isEmpty();
    }

    /**
     * Returns the path as it was given, whatever is there. Messages quote it, so there is none unless something shows that it is a path:
     * it might be the file's text, in any encoding, or a secret.
     */
    public Optional<Path> name() {
        Path path = Path.of(file);
        boolean isPath = file.endsWith(".json") || Files.exists(path, LinkOption.NOFOLLOW_LINKS);
        return isGiven() && isPath ? Optional.of(path) : Optional.empty();
    }

    public Path file() {
        checkArgument(isGiven(), "this command needs a cluster: give --cluster FILE or set REACHLINE_CLUSTER");
        checkArgument(
                name().isPresent(),
                "--cluster or REACHLINE_CLUSTER: no such file. Give the connection file's path, not its text. The value is not shown, since it may be a secret");
        checkArgument(
                !Files.isDirectory(Path.of(file)),
                "%s is a folder; --cluster takes a file, such as cluster.json",
                file);
        return Path.of(file);
    }

    /** Reads the file only once, since it may be a pipe. */
    public synchronized ClusterFile read() throws IOException {
        if (content == null) {
            content = ClusterFile.read(file());
        }
        return content;
    }

    /** Returns the file's members, and those that earlier commands have learned with it. */
    public KnownMembers members() throws IOException {
        return new KnownMembers(read(), CacheFolder.ofUser().resolve("members"));
    }

    public ClusterClient open() throws IOException {
        return new ClusterClient(members());
    }
}
