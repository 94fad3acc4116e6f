package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.tools.generate.family.LineClass;
import org.reachline.tools.generate.night.NightManifest;

/**
 * A night on disk: revisions in {@code r001}, {@code r002} and so on, and the model that they start from in
 * {@code yesterday} or {@code base}.
 *
 * @param revisions the names of their folders, in order
 * @param manifest present if the night was generated
 */
record NightFolder(Path path, List<String> revisions, Optional<NightManifest> manifest) {
    private static final int OWNERS = 120;
    private static final List<String> BASES = List.of(NightManifest.YESTERDAY, "base");

    /** Returns the engineer who submits the job with a number. */
    static String ownerOf(int job) {
        return "bench-" + job % OWNERS;
    }

    static NightFolder read(Path path) throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            List<String> revisions = entries.filter(Files::isDirectory)
                    .map(entry -> String.valueOf(entry.getFileName()))
                    .filter(name -> name.matches("r\\d+"))
                    .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                    .toList();
            checkArgument(!revisions.isEmpty(), "%s has no revisions in folders r001, r002 and so on", path);
            return new NightFolder(path, revisions, NightManifest.find(path));
        }
    }

    /** Returns the name of the folder that the revisions start from. */
    String base() {
        return BASES.stream()
                .filter(name -> Files.isDirectory(path.resolve(name)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "a warm night needs a folder " + String.join(" or ", BASES) + " in " + path));
    }

    /** Returns the file in each of the folders. It must exist, or {@code check} would call the revision invalid. */
    List<Path> models(List<String> folders, String file) {
        List<Path> models =
                folders.stream().map(folder -> path.resolve(folder, file)).toList();
        models.forEach(model -> checkArgument(Files.isRegularFile(model), "%s does not exist", model));
        return models;
    }

    Optional<LineClass> classOf(String configuration) {
        return manifest.flatMap(known -> known.classOf(configuration));
    }
}
