package org.reachline.model.language;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Where one model's types of IEC 61499 are sought, besides the folders of its controllers.
 *
 * @param borrowed the folders that are searched last, after all of its checkout
 * @param checkout its own, as a real path
 * @param other that of the model that it is compared with, or else its own
 * @param others the checkouts that it does not search
 */
public record Libraries(List<Path> folders, List<Path> borrowed, Path checkout, Path other, Set<Path> others) {
    public Libraries(List<Path> folders) {
        this(folders, List.of(), Path.of(""), Path.of(""), Set.of());
    }

    /** Returns a test for the files and folders below some folder that lie in another checkout. A controller that two models share hides none. */
    Predicate<Path> hiddenBelow(Path folder, Path controller) {
        Path real = Checkouts.real(folder);
        Path user = Checkouts.real(controller);
        return inner -> {
            Path path = real.resolve(folder.relativize(inner));
            return !checkout.startsWith(path)
                    && Checkouts.upFrom(path)
                            .takeWhile(around -> !around.equals(real) && !around.equals(checkout))
                            .anyMatch(around ->
                                    others.contains(around) && !new Checkouts(checkout, around).isOthers(user));
        };
    }
}
