package org.reachline.generate.plant;

import java.util.List;
import java.util.stream.Stream;

/** One revision of the model. */
public record Plant(Library library, List<Line> lines, List<Rename> renames) {
    public Plant {
        lines = List.copyOf(lines);
        renames = List.copyOf(renames);
    }

    /** A word that is spelt otherwise throughout the file of one module or line, and appears in no other. */
    public record Rename(String subject, String from, String to) {}

    public Plant with(Equipment module) {
        return new Plant(library.with(module), lines, renames);
    }

    /** Returns this with the line in place of the one of the same name. */
    public Plant with(Line line) {
        return new Plant(
                library,
                lines.stream()
                        .map(old -> old.name().equals(line.name()) ? line : old)
                        .toList(),
                renames);
    }

    public Plant with(Rename rename) {
        return new Plant(
                library,
                lines,
                Stream.concat(renames.stream(), Stream.of(rename)).toList());
    }

    /** Returns every module that some line instantiates. */
    public List<Equipment> usedModules() {
        return lines.stream()
                .flatMap(line -> library.usedBy(line).stream())
                .distinct()
                .toList();
    }
}
