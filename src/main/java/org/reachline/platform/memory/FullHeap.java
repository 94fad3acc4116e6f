package org.reachline.platform.memory;

import com.google.common.base.Suppliers;
import java.lang.ref.WeakReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Tells whether the heap is full of what is still in use. Between two collections, to ask costs next to nothing. Thread-safe. */
final class FullHeap implements BooleanSupplier {
    private final Supplier<OldGeneration> old = Suppliers.memoize(OldGeneration::new);
    private volatile WeakReference<Object> untilCollected = new WeakReference<>(new Object());

    @Override
    public boolean getAsBoolean() {
        if (!untilCollected.refersTo(null)) {
            return false;
        }
        if (old.get().full()) {
            // What has filled it may have been given up since.
            System.gc();
        }
        untilCollected = new WeakReference<>(new Object());
        return old.get().full();
    }
}
