package org.reachline.generate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.reachline.generate.plant.GrowthModel;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Line;
import org.reachline.generate.plant.LineClass;
import org.reachline.generate.plant.Pace;

/** What a generated night holds. Every number of states in it is an estimate. */
public record NightManifest(
        int version, long seed, long largest, Totals totals, List<Entry> configurations, List<Revision> revisions) {
    public static final int VERSION = 1;
    public static final String FILE = "manifest.json";
    /** The folder of the model that the revisions start from. */
    public static final String YESTERDAY = "yesterday";

    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /**
     * The states of all revisions, those in configurations that differ from yesterday's, and those in configurations
     * that differ from every earlier revision's too.
     */
    public record Totals(long states, long changedStates, long newStates) {
        Totals plus(Totals other) {
            return new Totals(states + other.states, changedStates + other.changedStates, newStates + other.newStates);
        }
    }

    /** One configuration. Those with the same {@code line} are joined in a cycle by switches that keep their parts. */
    public record Entry(String name, String line, LineClass lineClass, Pace pace, long states) {
        static List<Entry> of(Line line, Library library) {
            return line.modes().stream()
                    .map(mode -> new Entry(
                            mode.name(),
                            line.name(),
                            line.lineClass(),
                            line.pace(),
                            Math.round(GrowthModel.states(line, mode, library))))
                    .toList();
        }
    }

    /**
     * One revision: its folder, the folder that it was edited from, and its configurations that differ from
     * yesterday's.
     */
    public record Revision(
            String folder,
            String owner,
            String parent,
            EditKind edit,
            String subject,
            String description,
            List<Entry> changed) {}

    public static NightManifest read(Path night) throws IOException {
        JsonNode tree = JSON.readTree(Files.readAllBytes(night.resolve(FILE)));
        if (tree.path("version").asInt() != VERSION) {
            throw new IOException(night.resolve(FILE) + " is not a manifest of version " + VERSION);
        }
        return JSON.treeToValue(tree, NightManifest.class);
    }

    /** Returns the class of the named configuration, or nothing for the standby one. */
    public Optional<LineClass> classOf(String configuration) {
        return configurations.stream()
                .filter(entry -> entry.name().equals(configuration))
                .map(Entry::lineClass)
                .findFirst();
    }

    void write(Path night) throws IOException {
        JSON.writerWithDefaultPrettyPrinter().writeValue(night.resolve(FILE).toFile(), this);
    }
}
