package org.reachline.cli.checking;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.reachline.cli.option.CacheFolder;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.ResourceLimits;
import org.reachline.cli.option.SizeConverter;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.FolderStore;
import org.reachline.platform.store.Store;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where models are checked: on a cluster if one is named, and else on this machine. */
public final class Venue {

    @Spec
    private CommandSpec command;

    @Mixin
    private ConnectionOption connection;

    @Mixin
    private ResourceLimits limits;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description =
                    "Without a cluster: where reusable results and checkpoints are kept. If it cannot be written, the check warns and keeps nothing. Default: reachline in XDG_CACHE_HOME or ~/.cache.")
    private @Nullable Path data;

    @Option(
            names = "--store-limit",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Without a cluster: the most disk for reusable results. Default: 2g.")
    private long storeBytes = FolderStore.DEFAULT_LIMIT_BYTES;

    public ConnectionOption connection() {
        return connection;
    }

    public ResourceLimits limits() {
        return limits;
    }

    public Checks open(CheckOptions options) throws IOException {
        return open(options, null);
    }

    /** Every model is compared with {@code old}, if that is given. */
    public Checks open(CheckOptions options, @Nullable Sources old) throws IOException {
        if (connection.isGiven()) {
            return new ClusterChecks(connection, options, old);
        }
        return openHere(options, old, store());
    }

    /** Returns the folder for this machine's store, checkpoints and temporary files. */
    public Path folder() {
        Path folder = data == null ? CacheFolder.ofUser() : data;
        checkArgument(Files.isDirectory(folder) || !Files.exists(folder), "%s is not a folder", folder);
        return folder;
    }

    Store store() {
        return new FolderStore(folder().resolve("store"), storeBytes);
    }

    Checks openHere(CheckOptions options, @Nullable Sources old, Store store) {
        checkArgument(options.spread() <= 1, "--spread needs a cluster: give --cluster FILE or set REACHLINE_CLUSTER");
        if (command.commandLine().getParseResult().hasMatchedOption("--cluster")) {
            command.commandLine().getErr().println("reachline: --cluster is empty, so this runs on this machine");
        }
        return new LocalChecks(
                new LocalChecker(folder(), store, limits.threads(), limits.memoryBytes()),
                limits.threads(),
                options,
                old);
    }
}
