package org.reachline.model.language.expansion;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Supplier;
import org.reachline.model.Location;
import org.reachline.model.language.syntax.FileParser;
import org.reachline.model.language.syntax.Statement;

/**
 * The modules that {@code import standard} offers. A stored job holds only the user's files, so a released module must never
 * change its meaning: add another beside it. Thread-safe.
 */
final class StandardLibrary {
    private static final String FILE = "standard.tnces";
    private static final Supplier<Map<String, Statement.ModuleType>> MODULES = Suppliers.memoize(StandardLibrary::read);

    private StandardLibrary() {}

    /** Returns them by their names. */
    static Map<String, Statement.ModuleType> modules() {
        return MODULES.get();
    }

    private static Map<String, Statement.ModuleType> read() {
        try {
            byte[] text = Resources.toByteArray(Resources.getResource(StandardLibrary.class, FILE));
            return Maps.uniqueIndex(
                    Iterables.filter(FileParser.parse(Location.STANDARD_LIBRARY, text), Statement.ModuleType.class),
                    module -> module.name().text());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
