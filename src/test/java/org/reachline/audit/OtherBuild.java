package org.reachline.audit;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes a second build to upgrade between, where no real one is at hand. */
final class OtherBuild {
    private OtherBuild() {}

    /** Copies an installation and adds a file to its jar, so that nodes take it for other code. Returns its launcher. */
    static Path of(Path launcher, Path folder) throws IOException, InterruptedException {
        Files.createDirectories(folder.getParent());
        Command.of("cp", "-a").run(launcher.toRealPath().getParent(), folder);
        try (FileSystem jar = FileSystems.newFileSystem(folder.resolve("lib/reachline.jar"))) {
            Files.createFile(jar.getPath("another-build"));
        }
        return folder.resolve("reachline");
    }
}
