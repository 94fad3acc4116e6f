/** Forms that are equal for whatever differs only in names and order. */
package org.reachline.model.canonical;
