package org.reachline.model.language;

import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Where one model's types of IEC 61499 are sought, besides the folders of its controllers.
 *
 * @param borrowed the folders that are searched last, since they lie in the checkout of another model
 * @param apart its checkout with that of each model in another folder that it is compared with
 */
public record Libraries(List<Path> folders, List<Path> borrowed, List<Checkouts> apart) {
    public Libraries(List<Path> folders) {
        this(folders, List.of(), List.of());
    }

    /** Returns the pair that has the model's widest checkout. There is one if it borrows. */
    Checkouts checkouts() {
        return Collections.min(apart, Comparator.comparingInt(pair -> pair.own().getNameCount()));
    }

    /** Returns a test for the files and folders below some folder that are not to be searched. A controller that two models share hides none. */
    Predicate<Path> hiddenBelow(Path folder, Path controller) {
        List<Checkouts> hiding = apart.stream()
                .filter(pair -> !pair.isOthers(Checkouts.real(controller)))
                .toList();
        Path real = Checkouts.real(folder);
        return inner -> {
            Path path = real.resolve(folder.relativize(inner));
            return hiding.stream()
                    .anyMatch(pair -> pair.isOthers(path) && !pair.own().startsWith(path));
        };
    }
}
