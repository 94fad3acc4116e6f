package org.reachline.testing;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.Task;

/** The text of a random model, spread over one file or several, with seeded edits. Immutable. */
public final class Draft {
    private static final String MAIN = "main.tnces";

    private final List<Section> sections;
    private final int fileCount;

    Draft(List<Section> sections, int fileCount) {
        this.sections = List.copyOf(sections);
        this.fileCount = fileCount;
    }

    public Model model() {
        return ModelReader.read(sources());
    }

    /** Returns the files. Those in {@code parts/} import the main file back, so each is reached twice. */
    public Sources sources() {
        Map<String, byte[]> files = new HashMap<>();
        for (int file = 0; file < fileCount; file++) {
            StringBuilder text = new StringBuilder(file == 0 ? "" : "import \"../" + MAIN + "\"\n");
            for (int part = 1; file == 0 && part < fileCount; part++) {
                text.append("import \"").append(fileName(part)).append("\"\n");
            }
            for (int index = file; index < sections.size(); index += fileCount) {
                text.append(sections.get(index).text());
            }
            files.put(fileName(file), text.toString().getBytes(StandardCharsets.UTF_8));
        }
        return new Sources(MAIN, files);
    }

    /** Writes the files into a folder and returns the main one. */
    public Path writeTo(Path folder) throws IOException {
        for (Map.Entry<String, byte[]> file : sources().files().entrySet()) {
            Path path = folder.resolve(file.getKey());
            Files.createDirectories(path.getParent());
            Files.write(path, file.getValue());
        }
        return folder.resolve(MAIN);
    }

    /** Returns the model with further top-level declarations. */
    public Draft with(List<String> lines) {
        return new Draft(
                Stream.concat(sections.stream(), lines.stream().map(Section::new))
                        .toList(),
                fileCount);
    }

    /** Returns the same model with every name changed, everything reordered, and declarations moved between files. */
    public Draft restyled(long seed) {
        Dice dice = new Dice(seed);
        return new Draft(DraftEdits.reordered(DraftEdits.renamed(sections, dice), dice), dice.between(1, 4));
    }

    /**
     * Returns a model, again within {@link RandomModels#STATE_LIMIT}, with one change to a net, invariant, switch or
     * rule that shows in the flattened model. Its answer may still be the same.
     */
    public Draft changed(long seed) {
        Dice dice = new Dice(seed);
        String before = structure();
        return Stream.generate(() -> new Draft(DraftEdits.changed(sections, dice), fileCount))
                .limit(10_000)
                .filter(draft -> draft.isValid()
                        && !draft.structure().equals(before)
                        && draft.hasStatesBetween(1, RandomModels.STATE_LIMIT))
                .findFirst()
                .orElseThrow();
    }

    boolean hasStatesBetween(int least, int most) {
        return PlainExplorer.tryExplore(Task.of(model()), most)
                .filter(outcome -> outcome.work().exploredStates() >= least)
                .isPresent();
    }

    private boolean isValid() {
        try {
            model();
            return true;
        } catch (ModelException _) {
            return false;
        }
    }

    private String structure() {
        return model().toString().replaceAll("location=[^:]*:\\d+:\\d+", "");
    }

    private static String fileName(int file) {
        return file == 0 ? MAIN : "parts/part" + file + ".tnces";
    }

    /** Returns the whole model as the text of one file. */
    public String text() {
        return sections.stream().map(Section::text).collect(Collectors.joining());
    }

    @Override
    public String toString() {
        return text();
    }
}
