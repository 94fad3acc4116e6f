package org.reachline.tools.generate.night;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.family.LineClass;

/** What a generated night holds. Every number of states in it is an estimate. A night of one line lists no lines. */
public record NightManifest(int version, long seed, long largest, List<Entry> lines, List<Revision> revisions) {
    public static final int VERSION = 3;

    /** Later versions only add kinds of edits. */
    private static final int OLDEST_READABLE = 2;

    public static final int ENGINEERS = 120;
    public static final String FILE = "manifest.json";

    /** The folder of the model that the revisions start from. */
    public static final String YESTERDAY = "yesterday";

    /** The file to check, in each folder. */
    public static final String MAIN = "main.tnces";

    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /** One line. Its configurations are joined by switches that keep their parts. */
    public record Entry(String name, Family family, LineClass lineClass, List<String> configurations, long states) {
        static Entry of(WorkingCopy copy) {
            LinePlan plan = copy.plan();
            return new Entry(
                    plan.name(),
                    plan.family(),
                    plan.family().lineClass(),
                    copy.line().configurationNames(),
                    Math.round(plan.states()));
        }
    }

    /** One revision: its folder, the folder that it was edited from, and its lines that differ from yesterday's. */
    public record Revision(
            String folder,
            String owner,
            String parent,
            EditKind edit,
            String subject,
            String description,
            List<Entry> changed) {}

    /** Returns the folder of a revision, whose numbers start at 1. */
    public static String folderOf(int revision) {
        return String.format(Locale.ROOT, "r%03d", revision);
    }

    /** Returns the file that holds the lines of just one class. */
    public static String mainOf(LineClass lineClass) {
        return "only-" + lineClass.label() + ".tnces";
    }

    /** Reads a night's manifest, if it has one of a version that this release knows. */
    public static Optional<NightManifest> find(Path night) throws IOException {
        Path file = night.resolve(FILE);
        int version = Files.exists(file)
                ? JSON.readTree(file.toFile()).path("version").asInt()
                : 0;
        return version >= OLDEST_READABLE && version <= VERSION
                ? Optional.of(JSON.readValue(file.toFile(), NightManifest.class))
                : Optional.empty();
    }

    /** Returns the class of the named configuration, or nothing for the standby one. */
    public Optional<LineClass> classOf(String configuration) {
        return lines.stream()
                .filter(line -> line.configurations().contains(configuration))
                .map(Entry::lineClass)
                .findFirst();
    }

    public void write(Path night) throws IOException {
        JSON.writerWithDefaultPrettyPrinter().writeValue(night.resolve(FILE).toFile(), this);
    }
}
