package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.web.ClusterClient;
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

    /** Returns the path as it was given, whatever is there. */
    public Path name() {
        return Path.of(file);
    }

    public Path file() {
        checkArgument(isGiven(), "this command needs a cluster: give --cluster FILE or set REACHLINE_CLUSTER");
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

    public ClusterClient open() throws IOException {
        return new ClusterClient(read());
    }
}
