package org.reachline.model.language;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one model's types of IEC 61499 are sought, besides the folders of its controllers.
 *
 * @param borrowed the folders that are searched last, since they lie in the checkout of another model
 * @param checkouts null unless the model is compared with one in another folder
 */
public record Libraries(
        List<Path> folders, List<Path> borrowed, @Nullable Checkouts checkouts) {
    public Libraries(List<Path> folders) {
        this(folders, List.of(), null);
    }

    /**
     * Returns the libraries of one of two models that are compared. If one lies with the other model, this one gets its own copy
     * of it. It borrows the library only if it has no such folder, as when that is not under version control.
     */
    public static Libraries of(Path model, Path other, List<Path> given) {
        Checkouts checkouts = Checkouts.of(model, other);
        if (checkouts.own().equals(checkouts.other())) {
            return new Libraries(given);
        }
        Set<Path> folders = new LinkedHashSet<>();
        List<Path> borrowed = new ArrayList<>();
        for (Path library : given) {
            Path real = Checkouts.real(library);
            Optional<Path> copy = checkouts.ownCopyOf(real);
            boolean isOthers = checkouts.isOthers(real);
            if (copy.isEmpty() && !isOthers) {
                folders.add(library);
                continue;
            }
            copy.ifPresent(folders::add);
            // A folder around either checkout may also hold what both share.
            if (copy.isEmpty() || !isOthers || checkouts.own().startsWith(real)) {
                borrowed.add(library);
            }
        }
        return new Libraries(List.copyOf(folders), borrowed, checkouts);
    }

    /** Returns a test for the files and folders below some folder that are not to be searched. A controller that both models share hides none. */
    Predicate<Path> hiddenBelow(Path folder, Path controller) {
        Checkouts apart = checkouts;
        if (apart == null || apart.isOthers(Checkouts.real(controller))) {
            return _ -> false;
        }
        Path real = Checkouts.real(folder);
        return inner -> {
            Path path = real.resolve(folder.relativize(inner));
            return apart.isOthers(path) && !apart.own().startsWith(path);
        };
    }
}
