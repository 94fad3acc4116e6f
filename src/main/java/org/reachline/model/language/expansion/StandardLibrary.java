package org.reachline.model.language.expansion;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Supplier;
import org.reachline.model.language.syntax.FileParser;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Statement;

/**
 * The modules that {@code import standard} offers. A stored job holds only the user's files, so a released module must never
 * change its meaning: add another beside it. Thread-safe.
 */
public final class StandardLibrary {
    private static final String NAME = "<standard>";
    private static final String FILE = "standard.tnces";
    private static final Supplier<Map<String, Statement.ModuleType>> MODULES = Suppliers.memoize(StandardLibrary::read);

    private StandardLibrary() {}

    public static boolean declares(Name name) {
        return name.location().file().equals(NAME);
    }

    /** Returns them by their names. */
    static Map<String, Statement.ModuleType> modules() {
        return MODULES.get();
    }

    private static Map<String, Statement.ModuleType> read() {
        try {
            byte[] text = Resources.toByteArray(Resources.getResource(StandardLibrary.class, FILE));
            return Maps.uniqueIndex(
                    Iterables.filter(FileParser.parse(NAME, text), Statement.ModuleType.class),
                    module -> module.name().text());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
