/** A member's copy of the catalog: the table, and the checksummed files that it is kept in. */
package org.reachline.catalog.disk;
