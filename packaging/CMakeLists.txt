# Install rules and the .deb. build-tarball installs the components "runtime", "openssl" and "bench".
foreach(target wakedb wakedb-bench)
  set_target_properties(${target} PROPERTIES INSTALL_RPATH "$ORIGIN/../lib/wakedb")
  # DT_RPATH, unlike DT_RUNPATH, also applies to the dependencies of the bundled libraries.
  target_link_options(${target} PRIVATE LINKER:--disable-new-dtags)
endforeach()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME runtime)
install(TARGETS wakedb DESTINATION bin)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/wakedb)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/wakedb)
install(FILES wakedb.service wakedb.toml 10-wakedb.conf monitoring/alerts.yml
  monitoring/dashboard.json DESTINATION share/doc/wakedb/examples)
if(BUNDLED_OPENSSL_LIBRARIES)
  install(FILES ${BUNDLED_OPENSSL_LIBRARIES} DESTINATION lib/wakedb COMPONENT openssl EXCLUDE_FROM_ALL)
  install(FILES /usr/share/common-licenses/Apache-2.0 DESTINATION share/doc/wakedb/licenses
    RENAME openssl COMPONENT openssl EXCLUDE_FROM_ALL)
endif()
install(TARGETS wakedb-bench DESTINATION bin COMPONENT bench EXCLUDE_FROM_ALL)

install(FILES wakedb.service DESTINATION /lib/systemd/system COMPONENT service)
install(FILES 10-wakedb.conf DESTINATION /usr/lib/sysctl.d COMPONENT service)
install(FILES wakedb.toml DESTINATION /etc/wakedb COMPONENT service)
install(FILES environment DESTINATION /etc/wakedb PERMISSIONS OWNER_READ OWNER_WRITE
  COMPONENT service)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "wakedb developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "SQLite databases that sleep in object storage")
set(CPACK_PACKAGE_DESCRIPTION "The wakedb server, its command line and its systemd unit.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, ca-certificates")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
