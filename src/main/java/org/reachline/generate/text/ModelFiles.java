package org.reachline.generate.text;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.reachline.generate.plant.Equipment;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Line;
import org.reachline.generate.plant.LineClass;
import org.reachline.generate.plant.Plant;

/** The files of a whole model, by their paths relative to its folder. */
public record ModelFiles(SortedMap<String, String> texts) {
    /** The file to check. */
    public static final String MAIN = "main.tnces";

    /** The shortest way to make one part of the deep model's order takes this many steps. */
    private static final int LEVELS_PER_PART = 9;

    /** Returns the name of the file that is like {@link #MAIN}, but with the lines of one class only. */
    public static String mainOf(LineClass lineClass) {
        return "only-" + lineClass.label() + ".tnces";
    }

    /** Returns a model that starts in standby, from where each line can be started. */
    public static ModelFiles ofPlant(Plant plant) {
        SortedMap<String, String> texts = linesAndModules(plant);
        texts.put("standby.tnces", Template.named("panel").text());
        texts.put(MAIN, programme(plant.lines()));
        for (LineClass lineClass : LineClass.values()) {
            texts.put(
                    mainOf(lineClass),
                    programme(plant.lines().stream()
                            .filter(line -> line.lineClass() == lineClass)
                            .toList()));
        }
        return new ModelFiles(texts);
    }

    /** Returns a model that is one line and nothing else. */
    public static ModelFiles ofLine(Line line, Library library) {
        SortedMap<String, String> texts = linesAndModules(new Plant(library, List.of(line), List.of()));
        texts.put(MAIN, importOf(line) + "\ninitial " + line.name() + "\n");
        return new ModelFiles(texts);
    }

    /** Returns a narrow model whose farthest state is about {@code levels} edges from the initial one. */
    public static ModelFiles deep(int levels) {
        String order = String.valueOf(Math.ceilDiv(levels, LEVELS_PER_PART));
        return new ModelFiles(new TreeMap<>(
                Map.of(MAIN, Template.named("deep").fill(Map.of("order", order), Set.of()))));
    }

    public void writeTo(Path folder) throws IOException {
        Set<Path> made = new HashSet<>();
        for (Map.Entry<String, String> entry : texts.entrySet()) {
            Path file = folder.resolve(entry.getKey());
            Path parent = requireNonNull(file.getParent());
            if (made.add(parent)) {
                Files.createDirectories(parent);
            }
            Files.writeString(file, entry.getValue());
        }
    }

    private static SortedMap<String, String> linesAndModules(Plant plant) {
        SortedMap<String, String> texts = new TreeMap<>();
        for (Equipment module : plant.usedModules()) {
            texts.put("modules/" + module.name() + ".tnces", renamed(ModuleText.of(module), module.name(), plant));
        }
        for (Line line : plant.lines()) {
            texts.put(pathOf(line), renamed(LineText.of(line, plant.library()), line.name(), plant));
        }
        return texts;
    }

    private static String renamed(String original, String subject, Plant plant) {
        String text = original;
        for (Plant.Rename rename : plant.renames()) {
            if (rename.subject().equals(subject)) {
                text = text.replaceAll("\\b" + Pattern.quote(rename.from()) + "\\b", rename.to());
            }
        }
        return text;
    }

    private static String programme(List<Line> lines) {
        StringBuilder text = new StringBuilder("import \"standby.tnces\"\n");
        lines.forEach(line -> text.append(importOf(line)));
        for (Line line : lines) {
            text.append("\nswitch start" + line.name() + " : Standby -> " + line.name() + " when panel.ready\n");
            text.append(LineText.shutdown(line));
        }
        return text.toString();
    }

    private static String importOf(Line line) {
        return "import \"" + pathOf(line) + "\"\n";
    }

    private static String pathOf(Line line) {
        return "lines/" + line.name() + ".tnces";
    }
}
