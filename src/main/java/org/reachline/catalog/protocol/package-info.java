/** What the catalog's members, and its operator, say to each other. */
package org.reachline.catalog.protocol;
