freight:
  target: test
  outputs:
    test:
      type: mysql
      server: "{{ env_var('SQL_HOST') }}"
      port: "{{ env_var('SQL_PORT') | as_number }}"
      schema: "{{ env_var('SQL_DATABASE') }}"
      username: root
      password: "{{ env_var('MYSQL_PWD') }}"
      threads: 4
