package org.reachline.platform.store;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;

/** Short names for canonical bytes. A fingerprint says where to look; only the bytes themselves decide a hit. */
public final class Fingerprints {
    private Fingerprints() {}

    public static HashCode of(byte[] bytes) {
        return Hashing.sha256().hashBytes(bytes);
    }
}
